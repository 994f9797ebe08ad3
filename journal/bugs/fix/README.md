# Bugs: FIX sessions and order entry

- [Silent connections could fill the FIX port](anonymous-fix-connections.md)
- [A replaced connection's orders executed on a shard that was down at the takeover](fence-of-a-silent-shard.md)
- [An executed FIX replace that was answered as `unavailable`](fix-accepted-request-refused.md)
- [FIX answers that misstated an order](fix-answers-behind-requests.md)
- [A FIX refusal in place of a stored rejection](fix-busy-after-stored-rejection.md)
- [A confirmed FIX mass cancel that executed again after a restore](fix-cancel-after-restore.md)
- [FIX cancel-on-disconnect that did not fire, or fired wrongly](fix-cancel-on-disconnect.md)
- [A FIX engine that asked for a jump in chunks got no reports](fix-chunked-resend.md)
- [FIX messages behind an unknown symbol were dropped at a close of the socket](fix-close-behind-unlisted-symbol.md)
- [A FIX fill lost after a refused Logon](fix-counted-refusals.md)
- [FIX repeats that traded twice, and resends that were rejected, near the open](fix-creation-interval.md)
- [FIX took all cash to be USD](fix-currency.md)
- [A cut-off gateway rejected the FIX cancel of a live order](fix-cut-off-cancel.md)
- [FIX requests on the wrong side of the day's open](fix-day-open-time.md)
- [A FIX message within a garbled one, and a lost Heartbeat](fix-embedded-message.md)
- [A garbled FIX cancel that was never requested again](fix-embedded-resend-request.md)
- [A gateway timed out FIX sessions whose Heartbeats it had not read](fix-false-silence.md)
- [A FIX replace that was both rejected and executed](fix-final-rejections.md)
- [A FIX session's final save delayed cancel-on-disconnect](fix-final-save-delays-cancel.md)
- [Tag 7001 that changed or was overridden](fix-firm-choice.md)
- [A flagged FIX repeat that executed after a sequence gap](fix-flagged-repeat-after-gap.md)
- [A step of a gateway's clock ended healthy FIX sessions](fix-heartbeats-wall-clock.md)
- [FIX requests that a disconnect discarded](fix-held-input-at-disconnect.md)
- [An outdated FIX connection restored its grace period](fix-internal-reconnect-restores-period.md)
- [New FIX requests taken for repeats after a pause or a clock step](fix-late-open.md)
- [The rejection of a late FIX cancel stated the next day's order](fix-late-rejection-order.md)
- [Line feeds between FIX messages blocked a session](fix-line-feeds.md)
- [A FIX Logon needs the shard that stores its session](fix-logon-during-outage.md)
- [A FIX fill that arrived twice without `PossResend`](fix-lost-repeat.md)
- [A FIX order whose session-level Reject was lost stays unanswered](fix-lost-session-reject.md)
- [FIX requests that exhausted a gateway's heap](fix-memory-bounds.md)
- [One fast clock moved the day's open for FIX](fix-open-time-clock.md)
- [FIX orders of an opening burst that got `unknown`](fix-opening-burst.md)
- [A FIX order that executed twice behind a delayed Logon](fix-order-behind-delayed-logon.md)
- [FIX orders for a new symbol NA or NONE](fix-placeholder-symbols.md)
- [A refused FIX cancel that executed at the next Logon](fix-refused-cancel-resend.md)
- [A FIX rejection that stated a cancelled order as live](fix-rejection-before-repeated-cancel.md)
- [A FIX repeat that became a new request after a second close](fix-repeat-resent-after-second-close.md)
- [A repeated FIX replace with a wrong `OrderID`](fix-repeated-order-id-rejection.md)
- [FIX requests with the wrong trading day](fix-repeats-across-days.md)
- [FIX sessions with a backlog](fix-report-backlog.md)
- [FIX reports that wait behind rate-limited repeats](fix-reports-behind-rate-limited-repeats.md)
- [A FIX request from during the Logon got yesterday's result](fix-request-stored-during-logon.md)
- [FIX requests that vanished or got `unknown` early in a day](fix-requests-before-round-trip.md)
- [A resent FIX order that was rejected as a duplicate although it had executed](fix-resend-after-id-reuse.md)
- [FIX recoveries that did not finish](fix-resend-resolution.md)
- [A FIX session locked out by a second restore](fix-second-restore.md)
- [FIX requests from a day without a Logon](fix-skipped-day.md)
- [The gateway's own cancels in a firm's ID space](fix-stale-rejection-id.md)
- [A filled order whose FIX status was "rejected" after a cancel on the next day](fix-status-after-next-day-cancel.md)
- [A FIX repeat that traded twice after a clock step between connections](fix-step-between-connections.md)
- [A FIX session state that its client had overwritten](fix-stored-state-validation.md)
- [FIX answers that guessed an order's state](fix-unknown-order-state.md)
- [FIX repeats that traded twice after a clock step that nothing showed](fix-unobserved-clock-step.md)
- [FIX fields that were misread or blocked a session](fix-unparsable-fields.md)
- [A FIX session's grace period followed its internal connection](initiator-presence.md)
- [A lost or delayed FIX cancel or replace changed the next day's order](late-change-hit-a-later-order.md)
- [A FIX session that had every report could not log on after the archiving](logout-before-a-confirmation.md)
- [A resent FIX cancel that nobody had refused was not executed](marker-lost-at-a-takeover.md)
- [Retries across a close that were still wrong](one-retry-decision.md)
- [The retry rules refused ordinary FIX firms for good](permanent-refusals.md)
- [A FIX engine was locked out after a reset that was not stored](refused-reset.md)
- [New FIX requests were refused as retries after a close](refusals-after-a-close.md)
- [A rejected FIX report counted as delivered](rejected-report-counted-as-delivered.md)
- [A replaced FIX connection executed an order](replaced-connection-executed.md)
- [FIX reports waited behind requests that no shard could decide](reports-behind-endless-retries.md)
- [A FIX report that was requested again had no flag](requested-report-without-flag.md)
- [A sequence reset ended a FIX connection's subscriptions](reset-ended-subscriptions.md)
- [A FIX retry with a new TransactTime traded twice after a close](retry-with-a-new-transact-time.md)
- [A token rotation executed a refused mass cancel and lost a fill](session-with-an-unknown-past.md)
- [Tag 7005 was ignored behind a repeating group](trading-day-tag-behind-a-group.md)
- [A FIX engine that the venue had logged out lost its orders at a silent gateway](engine-waits-for-a-silent-gateway.md)
- [Unanswered requests get no answer after a sequence reset](answers-lost-at-a-reset.md)
- [A new FIX order is refused while its clock is behind the close](new-order-behind-the-close.md)
- [A delayed and refused Logon cancelled the session's orders at once](refused-logon-ended-grace-period.md)
- [After a gateway's crash, the fence of many FIX sessions had their orders refused](closures-filled-the-query-window.md)
- [Simultaneous FIX Logons of one credential were refused, again and again](repeats-filled-the-swap-queue.md)
- [A reset that changed the firm rejected an executed order](stored-requests-of-another-firm.md)
- [A FIX session that outlived a recovery of the ledger never wrote its copy there again](ledger-copy-after-recovery.md)
