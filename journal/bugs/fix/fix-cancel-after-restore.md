# A confirmed FIX mass cancel that executed again after a restore

An independent test of FIX (a model) sent a mass cancel after a backup, and confirmed its answer. After the restore the
gateway asked for it again, and it cancelled an order that another session had entered since.

**Cause.** The restored state did not know of the request or its answer, and neither did the restored shards.

**Fix.** If the history has changed, every cancel and mass cancel before the Logon counts as
[possibly answered](fix-refused-cancel-resend.md). It does nothing, and gets `unknown`.

**Tests.** `ReopenTest.shouldNotExecuteAResentFixMassCancelOfTheAbandonedHistory`.

**Cost.** A cancel that an engine stored during the outage must be sent again too.
