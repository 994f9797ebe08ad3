# An upgrade after `close` skipped the day close

- **Found by** an independent test of the schedule's fixes (a model), before their release.
- **Symptom.** Under 0.4.0, the operator closed a day in mid-session. The cluster stopped before `close`, and this release started after it. The next day stayed open, and its order traded in the next session.
- **Cause.** A session now ends in the day of its latest step, so that a day close after a restore replaces the scheduled one. Release 0.4.0 took no step after an early day close.
- **Fix.** The closing step skips each day whose close was requested before the session's `close`.
- **Test.** `ScheduleStateTest.shouldCloseTheNextDayOnlyIfTheUnnoticedDayClosePrecededTheSessionsClose`.
- **Cost.** Where no step has noted a day close, the decision rests on the operator's clock at that command.
