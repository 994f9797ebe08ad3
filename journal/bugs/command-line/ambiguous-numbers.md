# One ambiguous number vouched for the next

**Found by** an independent test of the command line (a model).

**How it showed.** `replay` entered a German row, 1.000 at 1.250, as 1 at 1.25.

**Cause.** The parser recorded the guessed decimal point of the price as if it were evidence, and read the quantity by it.

**Fix.** A price like `1,250` or a quantity like `1.000` needs an unambiguous number somewhere in the file.

**Test.** `OrderFileTest.shouldNotTakeAnAmbiguousNumberAsEvidenceOfTheNotation` failed without the fix.
**Cost:** such files are refused.
