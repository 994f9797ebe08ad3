# `day verify` passed an empty `SHA256SUMS`

**Found by** an independent test of the back office (a model).

**Cause.** The check went over the file's lines, so a file without a line was not checked.

**Fix.** Every data file of the archive must have a line. Other files, such as a note, are still allowed.

**Test.** `ListingTest` empties the file, and failed at 0979fb3c. **Cost:** one more listing of the directory.
