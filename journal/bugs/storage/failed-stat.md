# A failed stat hid a file

- **Found by** a code review (a model).
- **Symptom.** A file whose `stat` failed was missing from a listing, which could set an intact log aside.
- **Cause.** `Files.exists`, `isRegularFile` and `isDirectory` return false after an I/O error.
- **Fix.** `FileStatus` throws instead. Storage uses it, and so do the checks that guard against overwriting a file.
- **Test.** `LocalDirectoryTest.shouldReportAFailedStatInsteadOfOmittingTheFile`.
- **Cost.** Such an error stops the start or the command.
