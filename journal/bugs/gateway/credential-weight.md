# A credential's weight ignored added firms

**Found** by a code review (a model). If a venue grew from 10 to 1,000 firms, a credential for 10 had the whole
window.

**Cause.** The weight used the firm count of the local file. **Fix.** It uses the listing, and is computed again
when that changes.

**Test.** `FloodIsolationTest`. **Cost.** The limits of existing credentials fall when firms are added.
