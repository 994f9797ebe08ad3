# A corrupt identity file and log needed an operator

- **Found by** an independent test (a model).
- **Symptom.** A node whose `identity` and write-ahead log were both corrupt did not start, although a minority's corrupt disk is promised to heal by itself.
- **Cause.** The fix for a [directory without its identity file](data-directory-owner.md) refused an intact snapshot of unknown owner.
- **Fix.** The node renames such snapshots to `snapshot.unowned` before it writes `identity` again, and continues as after a lost snapshot. It never loads them, and its retained files stay until a leader can replace them.
- **Test.** `DataDirectoryOwnerTest`. Its test of the refusal is replaced by one that the snapshot is kept and not loaded at any start, which is what the refusal was for.
- **Cost.** The node downloads its snapshots again. If a majority is affected, the operator renames them back before `recover`. An intact log of an earlier release names no owner until this release first starts on it, so a corrupt `identity` at that one start is still refused.
