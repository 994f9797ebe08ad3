# The cut last row of a CSV file was executed

**Found by** an independent test of malformed input (a model).

**How it showed.** A quantity of 1000 became 10, and a mass cancel of one instrument became one of all.

**Cause.** Rows may omit empty cells at their end, so a cut row looked like a short one.

**Fix.** Order, instrument and host files refuse a last row that is short and has no line ending. Refusing every missing
line ending would refuse what many editors save.

**The last column.** A cut there leaves the bytes of a complete file without a line ending, and the first fix executed it. An order file is
now refused if its row would be another request with a longer last cell. A cell that the action ignores, and a whole keyword, still pass.
Instrument and host files keep the first rule, because existing clusters must open the files that their operators have edited.
No reader can refuse `ACME,0.2` as a cut of `ACME,0.25` and accept the same bytes as a complete file, which many editors and spreadsheets save so.
Demanding a line ending would refuse those files, and would still accept a cut between two rows. So only the file that Rivanne writes itself can show the cut, by quoting its last cell.

**Tests.** `OrderFileTest.shouldRefuseATruncatedLastRow` and `shouldNeverReadACutRowAsAnotherRequest`, which cuts each action at every byte with
every column last, failed without their fixes. Four older tests had short rows by accident, and got a line ending. So did
the recorder of the interface test, whose last row can be a cancel.

**Cost.** A typed file of either shape needs a line ending, which the error says.
