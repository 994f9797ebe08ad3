# `recover` refused where no fill was missing

**Found by.** The design of `recover` (a model), which left it unbuilt. The late close was found by an independent
test of the operator's tools (a model); see [the first half](recovery-during-a-day-close.md).

**Symptom.** On an idle venue, a survivor that had missed any settled epoch was refused for good, for a shard and for the
ledger. A shard whose kept log ended over 100 epochs before a day close closed that day late.

**Cause.** The plan compared epoch numbers as well as fills. The recovery's entries could advance a shard by two
windows only, and knew nothing of trading days.

**Fix.** The plan compares fills, including those of the survivor's open epoch, and passes on the ledger's calendar.
A new entry advances the shard to each missed close, and then to the settled epoch. The ledger closes the missing
epochs as empty if every shard has its totals, and the furthest shard has its schedule of days.

Orders and cancels in the skipped epochs are lost, and the plan says so. The ledger does not record them, and the
only other remedy is a backup, which loses more. A survivor without any state is still refused.

**Wrong guess.** My first catch-up passed the final settled epoch to every seal. A seal then moved the window twice and
stepped over the close: the orders expired in epoch 482 and not in 481.

**Tests.** `IdleRecoveryTest`. It also reads reports, nets and market data after a recovery or restore without a new request,
and found no fault there. The simulated client now accepts one kind of report in a sealed epoch: after a change of
history, an expiry in an epoch that only the abandoned history had sealed. If it saw that order expire before, the epoch must be the same.

**Cost.** A new entry type.

For a ledger that lacks a day close or fills, see [missed day commands](ledger-recovery-across-a-day-close.md).
