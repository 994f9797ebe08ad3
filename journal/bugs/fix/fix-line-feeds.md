# Line feeds between FIX messages blocked a session

An independent test of FIX (a model) sent a line feed after each message, which the previous release had ignored. No request
after the first was answered.

**Cause.** The byte counted as [garbled input](fix-embedded-message.md), so the message behind it was discarded, and then its resend.

**Fix.** Spaces and control characters between messages are skipped silently. A message that encloses another has more than those.

**Tests.** `FixFrameDecoderTest.shouldIgnorePaddingBetweenMessages`.

**Cost.** None. Any other stray byte after every message still keeps the session from making progress.
