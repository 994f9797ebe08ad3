# Tag 7005 was ignored behind a repeating group

**Found by.** An independent test of FIX (a model).

**Symptom.** QuickFIX for C++ writes fields in tag order, so 7005 followed the Parties group. A repeat that named day 1 executed again on day 2.

**Cause.** QuickFIX/J parses a user-defined field into the preceding group. The parser copied a list of tags back, and 7005 had not been added to it.

**Fix.** The parser copies every user-defined field back, so no list can be outdated.

**Test.** `MessageParserTest.shouldFindEveryCustomTagBehindGroup`.

**Cost.** None.
