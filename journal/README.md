# Journal

One entry for each key decision: the problem, the options with their numbers, and the wrong guesses.
Start with the [baseline](baseline.md).

- [Cuts that outlive their ledger](abandoned-cuts.md)
- [Audit](audit.md)
- [Online backup](backup.md)
- [Where the tail of a burst came from](stalls.md)
- [Polling loops, and the division of 32 CPUs](polling.md)
- [Baseline](baseline.md)
- [Pacing a leader whose follower is behind](catch-up-pacing.md)
- [Isolating slow and flooding clients](client-isolation.md)
- [The client's retries and per-session state](client-sessions.md)
- [Cluster versions and state digests](cluster-versions.md)
- [The start of a short command](command-start.md)
- [Repairing corrupt files, and full disks](corruption-repair.md)
- [Lost snapshots, read errors and the simulated full disk](lost-snapshots-and-read-errors.md)
- [Changing credentials and certificates without a restart](credential-distribution.md)
- [Formulas, unknown columns and bulk exports in CSV](csv-formulas.md)
- [How deltas reach the ledger, and how the window reopens](delta-collection.md)
- [The code against the specifications of what it relies on](dependency-assumptions.md)
- [Design review](design-review.md)
- [Recovery from an empty or old disk](disk-loss-recovery.md)
- [CPU time of the load generator and the gateways](edge-cpu.md)
- [Spinning, pacing and batching on the event loops](event-loop-pacing.md)
- [Checking real processes under faults](fault-testing.md)
- [The check of the rewritten order path](order-path-check.md)
- [Faults on eleven machines](faults-on-machines.md)
- [What the features cost in a burst](feature-costs.md)
- [Fills stored, or recomputed from a retained log](fill-storage.md)
- [CumQty and AvgPx without gateway state](fix-order-totals.md)
- [One status for a FIX order, and the fields that change its meaning](fix-order-status.md)
- [FIX sessions on gateways without durable state](fix-sessions.md)
- [FIX resends after a confirmation, and conformance of the session layer](fix-conformance.md)
- [One scheduler, flow control, and snapshots instead of replay](flow-control.md)
- [A lagging follower no longer slows its leader](lagging-followers.md)
- [The gap after a silent failure](failover-at-peak.md)
- [A gateway that pauses and resumes](silent-gateways.md)
- [The nodes' garbage collector](garbage-collector.md)
- [Log entries without copies](entry-allocation.md)
- [The step to a burst: deoptimization and first uses](deoptimization.md)
- [Overload, silent gateways and the gateway's handlers](gateway-overload.md)
- [Forwarding bytes, and the edge's own tail latency](gateway-forwarding.md)
- [What a cluster serves under overload](overload-capacity.md)
- [Gateway queues and leader tracking](gateway-queues.md)
- [Report streams without gap or repeat](gateway-streams.md)
- [History and duplicate detection](history.md)
- [Rising IDs without index entries, and verdicts in the log](duplicate-verdicts.md)
- [Why a shard with a backlog did not catch up](backlog-recovery.md)
- [Admission for each entry, and references to requests in flight](grouped-admission.md)
- [What an old retry and a storm of retries cost](retry-costs.md)
- [The HTTP API](http-api.md)
- [The ledger's layout, and statements](ledger-layout.md)
- [Where scaling stops](ledger-scaling.md)
- [Balancing event loops and leaders](load-balancing.md)
- [The load generator's cost, stalls and backlog](load-cost.md)
- [The load generator and its verifier](load-generator.md)
- [Creating and starting a cluster](local-cluster.md)
- [A connection for each firm](many-connections.md)
- [Deployment, shared load runs and 192 local nodes](many-processes.md)
- [Market data without a book in the gateway](market-data.md)
- [Mass cancel, cancel-on-disconnect and self-trade prevention](mass-cancel.md)
- [Membership changes that survive old disks](membership-changes.md)
- [Model checking](model-checking.md)
- [Metrics and the dashboard](monitoring.md)
- [Where and how fills are netted](netting.md)
- [Operator controls](operator-controls.md)
- [Order book layout](order-book.md)
- [The tick window, and what else the book could save](tick-window.md)
- [What is left in the book and the decoder](book-roofline.md)
- [Listing live orders](order-list.md)
- [Price bands](price-bands.md)
- [The event log](event-log.md)
- [Recovery on a saturated machine](overload-recovery.md)
- [The rate of socket writes](packet-limits.md)
- [One link for each pair of processes](shared-links.md)
- [Partitions that leave a connected majority](partitions.md)
- [Running the peers under our method](peer-benchmarks.md)
- [Shape of the Raft core](raft-core.md)
- [Replacing a node, and recovering from a lost majority](replacement-and-lost-majority.md)
- [Closing the venue and changing the history after a restore](history-changes.md)
- [Hosting Raft groups: log in memory, snapshots by file suffix](replica-hosting.md)
- [Balancing sessions, and the edge under overload](session-balancing.md)
- [From gateway batches to log entries](shard-entries.md)
- [CPU time of the shard state machine](shard-state-machine.md)
- [Catching up after sessions move](shared-report-scans.md)
- [Deterministic simulation](simulation.md)
- [Packed event blocks](packed-blocks.md)
- [The CPU time of recording history](history-recording.md)
- [The bytes of background writes](background-bytes.md)
- [The time of an event](event-times.md)
- [The one-hour soak](soak.md)
- [Status and the dashboard during outages](status-during-outages.md)
- [System tests and the demo](system-tests.md)
- [From one million requests a second toward three](three-million.md)
- [Closing and archiving a trading day](trading-day.md)
- [Client order IDs across trading days](ids-across-days.md)
- [Five directories and a shorter manual](repository-layout.md)
- [Transport and its simulator](transport.md)
- [Recovery while a replica is down](unattended-recovery.md)
- [The shared write-ahead log](write-ahead-log.md)

## Bugs

- [`nets` and `statement` failed on an instrument that was added while they waited](addition-during-a-read.md)
- [One ambiguous number vouched for the next](ambiguous-numbers.md)
- [Silent connections could fill the FIX port](anonymous-fix-connections.md)
- [A topology command removed an appended gateway](appended-gateway-removed.md)
- [`day verify` passed an empty `SHA256SUMS`](archive-checksum-lines.md)
- [An archiving during a read gave wrong answers](archive-during-a-read.md)
- [An archive without the added firms and instruments](archive-listing.md)
- [Market data skipped archived trades silently](archived-public-trades.md)
- [`audit` skipped the replicas of a moving shard](audit-during-a-move.md)
- [A backup could destroy the previous one and exit with 0](backup-verification.md)
- [One credential could take all checkpoint slots and storage](checkpoint-bounds.md)
- [Backups blocked each other, and waited forever on a full disk](concurrent-backups.md)
- [A refused replacement started a second process](conflicting-replacements.md)
- [A halt or band that was confirmed and discarded](control-before-opening.md)
- [A credential's weight ignored added firms](credential-weight.md)
- [The dashboard did not mention archived days](dashboard-archived-orders.md)
- ["Latest fills" omitted newer fills](dashboard-latest-fills.md)
- [The dashboard hid live orders](dashboard-live-orders.md)
- [The dashboard showed partial sums as totals](dashboard-partial-sums.md)
- [A data directory without its identity file](data-directory-owner.md)
- [A fill-or-kill order was killed although it could fill](deep-fill-or-kill.md)
- [A failed stat hid a file](failed-stat.md)
- [A fill cursor returned fills before its `from_epoch`](fills-before-a-future-epoch.md)
- [The fills of one instrument needed every shard](fills-of-one-instrument.md)
- [FIX answers that misstated an order](fix-answers-behind-requests.md)
- [FIX cancel-on-disconnect that did not fire, or fired wrongly](fix-cancel-on-disconnect.md)
- [A FIX fill lost after a refused Logon](fix-counted-refusals.md)
- [A FIX replace that was both rejected and executed](fix-final-rejections.md)
- [FIX requests that exhausted a gateway's heap](fix-memory-bounds.md)
- [FIX requests with the wrong trading day](fix-repeats-across-days.md)
- [FIX recoveries that did not finish](fix-resend-resolution.md)
- [A FIX session state that its client had overwritten](fix-stored-state-validation.md)
- [FIX fields that were misread or blocked a session](fix-unparsable-fields.md)
- [`fills --follow` exited if it began during an outage](following-fills-from-an-outage.md)
- [A cursor of another cluster skipped reports or hung the client](foreign-cursors.md)
- [The rest of a damaged gzip file was dropped](gzip-members.md)
- [One credential could exhaust the HTTP port](http-shares.md)
- [Readers stalled on an idle shard after an archiving](idle-shard-after-an-archive.md)
- [An instrument file that contradicts the cluster](instrument-file-mismatch.md)
- [Clients could compute collisions in the ID index](keyed-index-hash.md)
- [A late cancel or replace changed a later day's order](late-change-of-a-later-order.md)
- [A listener's `Error` skipped a report](listener-errors.md)
- [`subscribe` from a stored cursor left a working gateway](logon-for-a-stored-cursor.md)
- [An unopened instrument stopped its shard's market data](market-data-of-an-unopened-instrument.md)
- [Future market data positions delayed every reader](market-page-fairness.md)
- [A subscription from `OLDEST` handed out a cursor inside an archived day](oldest-cursor.md)
- [A new gateway enforced no order rate](order-rate-without-shard-0.md)
- [`GET /v1/instruments` showed outdated halts](outdated-halts-over-http.md)
- [An outdated listing rejected an accepted order](outdated-listing-rejections.md)
- [A committed close that `day` did not show](pending-day-close.md)
- [A replica that pins the write-ahead log](pinned-wal.md)
- [Queries that could end a gateway](query-bounds.md)
- [One query blocked the matching loops](query-without-an-instrument.md)
- [One paused node delayed all HTTP reads](reads-behind-a-silent-node.md)
- [A forced recovery moved a shard's day close](recovery-during-a-day-close.md)
- [A refused retry lost its `unknown` status](refused-retries.md)
- [A reissued name read another firm's checkpoints](reissued-credential-names.md)
- [A request that was rejected for a future day executed later](rejection-of-a-future-day.md)
- [`replay` omitted rows after a revocation](replay-after-revocation.md)
- [`replay` ran cancels ahead of undecided rows, and never finished under a rate limit](replay-order.md)
- [Two restores were indistinguishable](restore-identity.md)
- [A revoked token could trade after `revoke`](revocation-fence.md)
- [`day close` did not name a silent gateway](silent-gateway-at-close.md)
- [The cut last row of a CSV file was executed](truncated-rows.md)
- [Two voters and an old disk](two-voters.md)
- [Refusals for an archived day were called rejections](undecidable-requests.md)
- [A topology command from an outdated directory removed a node](unpublished-revisions.md)
- [Value limits ignored self-trade prevention](value-limit-and-self-trades.md)
- [A payload read as a WAL batch header](wal-payload-as-header.md)
- [Three wrong answers of queries](wrong-query-answers.md)
- [A restored day could never be archived](archive-across-a-restore-gap.md)
- [A blocked standard error, and a stopped warm-up](blocked-standard-error.md)
- [A clock jump froze a shard's times](clock-jump.md)
- [The Java client reconnected forever after a corrected listing](corrected-instruments.md)
- [A stored cursor of a subscription from now skipped fills](cursor-from-now.md)
- [A gateway announced position 0 to a subscription from the oldest position](cursor-from-oldest.md)
- [Cursors with history ID 0 were accepted by other clusters](cursors-with-history-zero.md)
- [A lost ledger leader's cut arrived after a quick recovery](cuts-fenced-by-term.md)
- [Two builds of cluster version 4 accepted each other](first-builds-of-version-4.md)
- [FIX took all cash to be USD](fix-currency.md)
- [FIX requests on the wrong side of the day's open](fix-day-open-time.md)
- [A FIX message within a garbled one, and a lost Heartbeat](fix-embedded-message.md)
- [Tag 7001 that changed or was overridden](fix-firm-choice.md)
- [A FIX Logon needs the shard that stores its session](fix-logon-during-outage.md)
- [A FIX fill that arrived twice without `PossResend`](fix-lost-repeat.md)
- [A refused FIX cancel that executed at the next Logon](fix-refused-cancel-resend.md)
- [FIX sessions with a backlog](fix-report-backlog.md)
- [The gateway's own cancels in a firm's ID space](fix-stale-rejection-id.md)
- [FIX answers that guessed an order's state](fix-unknown-order-state.md)
- [Refusals on a full disk, and the heap of ID filters](full-disk-refusals.md)
- [A retry got the rejection of another request](future-day-rejection-for-a-retry.md)
- [Wrong grace periods of cancel-on-disconnect](grace-periods.md)
- [A shard with over 1 MiB of instruments could not start](large-instrument-file.md)
- [`load` failed once a day was archived](load-after-an-archive.md)
- [Damage to the write-ahead log of a running node](log-scrubbing.md)
- [One firm's query held up all others on its shard](long-replace-chains.md)
- [About 20 flooding credentials filled a stalled shard's queue](many-flooding-credentials.md)
- [A new market data subscription got trades of an ended one, and then a gap](market-data-resubscription.md)
- [An operator's mass cancel blocked a firm's rising IDs](mass-cancel-ids-in-the-archive-bound.md)
- [A misdirected write in an index file](misdirected-index-write.md)
- [An operator's bundle from before a restored machine's first start never connected](operator-bundle-after-a-restore.md)
- [A firm could exceed its order rate](order-rate-over-gateways.md)
- [A return to the preferred gateway failed calls with short timeouts](preferred-gateway-return.md)
- [The progress checks covered one new order](progress-of-pending-requests.md)
- [`recover` refused where no fill was missing](recovery-across-empty-epochs.md)
- [`recover` did not help a shard that was moving](recovery-during-a-move.md)
- [Rejections of requests that executed](rejections-that-executed.md)
- [A replaced machine restarted as its own successor](replaced-machine-as-its-successor.md)
- [`replay` applied rows behind one that needed its trading day](replay-behind-undecidable-rows.md)
- [One firm's old retries delay the other firms of its gateway link (open)](retries-delay-a-link.md)
- [A diverged replica's fills settled, or stopped the ledger](settlement-on-a-majority.md)
- [A slow listener made cancel-on-disconnect fire](slow-listener-heartbeats.md)
- [`status` offered `trust` during an ordinary restart](status-during-a-restart.md)
- [`status` missed gateways that were cut off from the ledger](status-gateway-without-ledger.md)
- [A gateway with an outdated listing rejected an accepted order over the binary protocol](unlisted-instrument-ids.md)
- [A wiped voter was `up` without its shard](voter-without-replica.md)
- [`audit` passed with a matching node down](audit-of-an-idle-shard.md)
- [A cancel overtook its order during `instrument add`](cancel-during-an-addition.md)
- [Changed tests and checkers](changed-checks.md)
- [Three reproductions that rely on what a fix changed](changed-reproductions.md)
- [Two wrong clocks of eight outvoted a right one](clock-minority-in-a-partition.md)
- [A right time fell when most clocks jumped back](clocks-that-jump-back.md)
- [A corrupt identity file and log needed an operator](corrupt-identity-and-log.md)
- [Two voters waited for a deleted learner](deleted-learner.md)
- [Day closes alone exhausted the heap for ID filters](filters-of-closed-days.md)
- [One fast clock moved the day's open for FIX](fix-open-time-clock.md)
- [A repeated FIX replace with a wrong `OrderID`](fix-repeated-order-id-rejection.md)
- [A FIX session locked out by a second restore](fix-second-restore.md)
- [FIX requests from a day without a Logon](fix-skipped-day.md)
- [The ledger's leader counted a replica that applied no seals](ledger-connectivity-of-stale-replicas.md)
- [A false trade gap, and market data that ended with a corrected listing](market-data-with-other-listings.md)
- [A mass cancel overtook an order for a newly added symbol](mass-cancel-behind-unlisted-order.md)
- [Refused and unknown attempts during replica moves](refusals-during-moves.md)
- [`replay` withheld a row because a later one needed its trading day](replay-before-an-undecidable-row.md)
- [A restore reused the IDs of an earlier restore that was recovered](restore-after-a-recovered-restore.md)
- [Settlement counted the configured replicas, not the voters](settlement-quorum-of-voters.md)
- [Slow callbacks for epochs and queries still starved the heartbeats](slow-callbacks-of-other-events.md)
- [A follower that saved space refused entries that its leader needed](space-saving-by-the-leaders-view.md)
- [A node's start overlapped a topology change](start-during-a-topology-change.md)
- [A recovered shard silently lacked added firms and instruments](additions-after-a-recovery.md)
- [A block of another index file passed every extent check](extent-checksums.md)
- [A control command shortened the silence before a grace period](fence-closes-link.md)
- [An executed FIX replace that was answered as `unavailable`](fix-accepted-request-refused.md)
- [A confirmed FIX mass cancel that executed again after a restore](fix-cancel-after-restore.md)
- [A garbled FIX cancel that was never requested again](fix-embedded-resend-request.md)
- [New FIX requests taken for repeats after a pause or a clock step](fix-late-open.md)
- [The rejection of a late FIX cancel stated the next day's order](fix-late-rejection-order.md)
- [Line feeds between FIX messages blocked a session](fix-line-feeds.md)
- [HTTP reads, commands and FIX denied an instrument or firm that existed](reads-on-an-outdated-gateway.md)
- [`recover` did not help a survivor that had missed a move](recovery-after-a-missed-move.md)
- [A new link restored the grace period of an earlier logon](repeated-logons.md)
- [Around a day's close, a backlogged shard ran its searches one at a time](serial-searches-after-a-close.md)
- [`replace` started a remote successor on the operator's machine](successor-behind-a-proxy.md)
- [`day archive` ignored `--timeout` on a full disk](archive-on-a-full-disk.md)
- [`bundle` wrote the address of a replaced machine](bundle-after-a-missed-replacement.md)
- [What the fixes of 0.3.0 cost](cost-of-the-fixes.md)
- [Shards ignored every cut after a stopped recovery of the ledger](fence-of-a-stopped-recovery.md)
- [`RecoveryDuringMoveTest` read the status during a handover](status-during-a-handover.md)
- [A local file decided which process was a node's successor](successor-confirmed-by-peers.md)
- [A follower that saved space could not return once it needed a snapshot](download-on-a-full-follower.md)
- [FIX messages behind an unknown symbol were dropped at a close of the socket](fix-close-behind-unlisted-symbol.md)
- [FIX repeats that traded twice, and resends that were rejected, near the open](fix-creation-interval.md)
- [A cut-off gateway rejected the FIX cancel of a live order](fix-cut-off-cancel.md)
- [A follower saved space although settlement needed its seal reports](seal-reports-of-a-full-follower.md)
- [`status` in an outdated directory reported a healthy shard as lost](status-with-an-outdated-directory.md)
- [A request from a callback overtook a held request for a new instrument](callback-overtakes-held-request.md)
- [A logon that a node read late replaced the grace period of a later one](delayed-logon.md)
- [A closed link delayed cancel-on-disconnect after its gateway had reconnected](replaced-link-delays-cancel.md)
- [`replay` denied a symbol that was added while it ran](replay-denies-added-symbol.md)
- [`day archive` freed nothing on a follower that saved space](archive-on-a-full-follower.md)
- [A restart restored the grace period of an earlier connection](closed-later-logon.md)
- [Shards accepted the day close of a replaced ledger](day-close-of-a-replaced-ledger.md)
- [A clock fault moved the day's open](day-open-after-a-clock-fault.md)
- [A delayed attempt executed after its request was rejected](delayed-attempt-after-an-addition.md)
- [The state of a downloaded snapshot filled the disk](download-without-space-for-its-state.md)
- [A single process exited as a duplicate after a crash loop and `trust`](false-retirement.md)
- [A gateway timed out FIX sessions whose Heartbeats it had not read](fix-false-silence.md)
- [A FIX session's final save delayed cancel-on-disconnect](fix-final-save-delays-cancel.md)
- [A step of a gateway's clock ended healthy FIX sessions](fix-heartbeats-wall-clock.md)
- [A FIX order that executed twice behind a delayed Logon](fix-order-behind-delayed-logon.md)
- [FIX orders for a new symbol NA or NONE](fix-placeholder-symbols.md)
- [A FIX repeat that became a new request after a second close](fix-repeat-resent-after-second-close.md)
- [FIX requests that vanished or got `unknown` early in a day](fix-requests-before-round-trip.md)
- [A filled order whose FIX status was "rejected" after a cancel on the next day](fix-status-after-next-day-cancel.md)
- [A FIX repeat that traded twice after a clock step between connections](fix-step-between-connections.md)
- [The first `up` left proxied nodes unformatted for good](format-of-proxied-nodes.md)
- [Restores 6 days apart shared IDs after further recoveries](further-recoveries-of-a-restore.md)
- [A stopping node lost its last log line](last-line-at-exit.md)
- [The layout recorded an instrument that no shard had](layout-with-an-appended-instrument.md)
- [A group of full nodes could change neither its leader nor its members](leadership-without-a-reserve.md)
- [`/metrics` hung on a stalled file system](metrics-on-a-stalled-file-system.md)
- [A disk from when a shard had one replica elected itself](old-disk-of-a-sole-voter.md)
- [Archiving turned the open day's rejections into `unknown`](rejections-after-an-archiving.md)
- [A full leader never repaired its corrupt file](repair-on-a-full-leader.md)
- [A right time fell when nodes started with slow clocks](restart-with-slow-clocks.md)
- [A restore reached the IDs of a lost recovery too early](restore-below-a-lost-recovery.md)
- [A resumed node or gateway restarted a running grace period](resumed-node-restarts-grace-period.md)
- [A slow listener's backlog delayed the reconnect beyond the grace period](slow-listener-delays-reconnect.md)
- [`status` missed a matching node that was cut off from the ledger](status-matching-node-without-ledger.md)
- [`status` did not name a shard whose time stood still](status-of-a-frozen-time.md)
- [One full disk failed every topology command](topology-change-with-a-full-disk.md)
- [Two processes of one node both completed quorums](two-processes-of-one-node.md)
- [A replica that moved away left `snapshot.unowned` behind](unowned-snapshot-after-a-move.md)
- [An added instrument was skipped as a spreadsheet's total](added-symbol-read-as-a-total.md)
- [A listener's backlog hid a silent gateway, and delayed other sessions](backlog-hides-silent-gateway.md)
- [`backup` failed while a whole shard moved](backup-during-a-move.md)
- [A resumed gateway restarted the grace period of a client that had vanished](client-vanishes-during-a-pause.md)
- [Concurrent downloads together filled a disk](concurrent-downloads.md)
- [`drain` moved replicas to a node without space](drain-into-a-full-node.md)
- [`recover` timed out on a survivor that saved space](dry-run-behind-a-postponed-download.md)
- [A FIX engine that asked for a jump in chunks got no reports](fix-chunked-resend.md)
- [FIX requests that a disconnect discarded](fix-held-input-at-disconnect.md)
- [An outdated FIX connection restored its grace period](fix-internal-reconnect-restores-period.md)
- [A FIX request from during the Logon got yesterday's result](fix-request-stored-during-logon.md)
- [FIX repeats that traded twice after a clock step that nothing showed](fix-unobserved-clock-step.md)
- [Peers that restarted together forgot a retired process](forgotten-retirement.md)
- [A gateway with a full disk could not reach new nodes](gateway-with-a-full-disk.md)
- [An interrupted save kept the space that a download needed](interrupted-snapshot-save.md)
- [Commands missed a new leader behind four silent nodes](leader-behind-silent-nodes.md)
- [A leader that could not write `cluster.toml` blocked its shards' moves](leader-with-an-unwritable-revision.md)
- [`recover` refused a ledger that had missed a day close](ledger-recovery-across-a-day-close.md)
- [A Java order with a null instrument traded the first instrument](null-instrument.md)
- [A refused `trust` still took effect](partial-trust.md)
- [A later day's rejection answered the retry of an archived order](rejection-given-to-an-archived-order.md)
- [`renew` skipped nodes that another directory had added](renewal-of-added-nodes.md)
- [Report times fell, and shards without a false report stood still](report-times-that-fell.md)
- [Resting orders exhausted the heap of every replica](resting-orders-fill-the-heap.md)
- [`restore` wrote to the backup](restore-from-read-only-media.md)
- [Restores of two backups shared IDs after one recovery between them](restores-of-two-backups.md)
- [A stalled history worker and a follower that saved space stopped settlement](stalled-worker-beside-a-full-follower.md)
- [`up NODE` on another machine started a second process and reported success](up-on-another-machine.md)
- [A flagged FIX repeat that executed after a sequence gap](fix-flagged-repeat-after-gap.md)
- [FIX orders of an opening burst that got `unknown`](fix-opening-burst.md)
- [A sole voter waited for a dead node that never held its shard](sole-voter-awaits-an-unrelated-node.md)
- [`day archive` accepted the incomplete archive of a restored cluster](archive-of-a-restored-cluster.md)
- [Empty books kept their memory until a restart](books-never-shrank.md)
- [`status` did not name the disk space that a download lacked](download-space-in-status.md)
- [A FIX refusal in place of a stored rejection](fix-busy-after-stored-rejection.md)
- [A FIX rejection that stated a cancelled order as live](fix-rejection-before-repeated-cancel.md)
- [FIX reports that wait behind rate-limited repeats](fix-reports-behind-rate-limited-repeats.md)
- [A resent FIX order that was rejected as a duplicate although it had executed](fix-resend-after-id-reuse.md)
- [A forgotten process voted with peers that knew no boot of its node](forgotten-process.md)
- [An instrument that was added again got the trades of an outage](market-data-added-again.md)
- [A learner was promoted while its disk still said damaged](promotion-before-a-durable-repair.md)
- [A rejection of release 0.1.0 becomes `unknown` after the upgrade](rejections-of-release-0.1.0.md)
- [A voter's return stopped settlement beside a follower without space](returning-voter-beside-a-full-follower.md)
- [A second clock jump within a minute of a correction gives a false time](second-clock-jump.md)
- [A second `format` made a lost disk look like an old one](second-format.md)
- [A spare log segment took the space that was freed](spare-segment-on-a-full-disk.md)
- [Two stalls and one exit remain unexplained](unexplained-stalls-and-exit.md)
- [`up NODE` timed out for a shard's only replica](up-of-a-sole-replica.md)
- [A FIX order whose session-level Reject was lost stays unanswered](fix-lost-session-reject.md)
- [A restart loaded the peak of every compacted shard](restart-loaded-peak-snapshots.md)
- [The release check of 0.3.0](release-check.md)

## Past runs

Measurements of commits up to release 0.1.0, with the worse runs.

- [Bursts, costs and reads on one machine](runs/performance.md)
- [The burst with the first polling loops](runs/first-polling-loops.md), after release 0.1.0
- [Scaling on separate machines](runs/scaling.md)
- [Comparison with Raft libraries](runs/peers.md)
- [The one-hour soak](runs/soak.md)
- [Component benchmarks](runs/component-benchmarks.md)
- [Fault tests and simulation](runs/fault-tests.md)
- [Costs of operations](runs/operations.md)
