# A damaged `incarnation` stopped a start without naming the file

- **Found by** an independent test of storage (a model).
- **Symptom.** One flipped bit gave `error: Input length = 1` at every start.
- **Cause.** Ten classes read small files with `Files.readString`, whose decoding error names no file. `incarnation` also had no redundancy, so a changed digit looked like a replacement.
- **Fix.** `TextFiles.readText` reads all of them, and names the file. `incarnation` holds its value twice; a damaged one counts as missing, so it is written again, after the peers' confirmation
  where a missing one needs that. The refusal of the layout check names `.layout`.
- **Test.** `IncarnationGuardTest` flips every bit.
- **Cost.** None. A file of an earlier release has one line, so a changed digit there still reads as a replacement; that refusal names the file.
