# A forced recovery moved a shard's day close

**Found by.** Independent test of the operator's tools (a model).

**Symptom.** The day's last epoch was 138, but the recovered shard's orders expired in epoch 148. Their events were in
neither day's archive.

**Cause.** A shard must learn a settled epoch together with the schedule of closes. The recovery's entries carried only
the epoch, and sealed 100 epochs beyond it.

**Fix.** The recovery records the epoch that must be sealed. The shard seals as far as its own window reaches, and the
rest with the ledger's next cut, which carries the schedule. The window stays full until then. A kept log that ends over
100 epochs before an already settled close needed [a second fix](recovery-across-empty-epochs.md).

**Tests.** `MatchingRoleTest.shouldCloseTheDayInItsLastEpochAfterAForcedRecovery`.

**Cost.** A new entry type, and one number in the snapshot.
