# A halt or band that was confirmed and discarded

**Found by** an independent test of the back office (a model).

**How it showed.** `instrument halt NEW` exited 0 for a row that was only in the instrument file, or whose addition was
interrupted. After the addition, NEW traded.

**Cause.** A shard ignores the IDs for which it has no book, because one command went to several shards.

**Fix.** The command reads the shard's open instruments first, and fails unless each ID is open under the same symbol.
An instrument never closes, so the check holds until the command applies. Storing halts of unopened instruments would
have changed the rules of the log, and an ID that is only in a file may later go to another symbol.

**Test.** `ListingTest`, whose halt exited 0 at 0979fb3c. **Cost:** one more read of each shard that the command changes.
