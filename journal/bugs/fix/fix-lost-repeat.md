# A FIX fill that arrived twice without `PossResend`

An independent test of FIX (a model) got a fill, killed the gateway, lost the flagged repeat in a disconnect, and then
got the fill a third time without a flag.

**Cause.** The second connection stored its unconfirmed reports as a complete list of what the initiator could have.
The third saw that the repeat had not arrived, and took the fill for one that was never delivered.

**Fix.** The list says which reports had the flag. If the initiator has missed one of those, the missed reports get it again.

**Tests.** `FixSequenceTest.shouldFlagRepeatedFillAgainIfItsRepeatIsLost`.

**Cost.** One byte for each listed report, in session state format 4.
