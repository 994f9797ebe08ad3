# The rest of a damaged gzip file was dropped

**Found by** an independent test of malformed input (a model).

**How it showed.** `replay` sent the orders of a file's first member, omitted their cancels in the second, and exited 0.

**Cause.** The JDK's `GZIPInputStream` takes an invalid header after a member for the end of the input.

**Fix.** Commons Compress reads the file, and fails on any bytes that are not a member.

**Test.** `OrderFileTest.shouldRefuseAGzipFileWithADamagedSecondMember` failed without the fix. **Cost:** one more library.
