# The cut last row of a CSV file was executed

**Found by** an independent test of malformed input (a model).

**How it showed.** A quantity of 1000 became 10, and a mass cancel of one instrument became one of all.

**Cause.** Rows may omit empty cells at their end, so a cut row looked like a short one.

**Fix.** Order, instrument and host files refuse a last row that is short and has no line ending. Refusing every missing
line ending would refuse what many editors save. A cut inside the header's last column therefore cannot be detected.

**Test.** `OrderFileTest.shouldRefuseATruncatedLastRow` failed without the fix. Four older tests had such rows by accident,
and got a line ending.

**Cost.** A typed file of that shape needs a line ending, which the error says.
