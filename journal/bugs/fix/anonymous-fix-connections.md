# Silent connections could fill the FIX port

**Found** by a code review (a model). **Cause.** A connection that had finished TLS kept its slot for 8 s without a
Logon, and a full port refused new ones.

**Fix.** A full port closes the oldest connection whose Logon it has not answered. **Test.** `StreamPortTest`.
**Cost.** None below the limit.
