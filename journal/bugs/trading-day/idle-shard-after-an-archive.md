# Readers stalled on an idle shard after an archiving

**Found by.** Independent tests of archives and of HTTP (models).

**Symptom.** Market data was silent, and `GET /v1/fills` answered 503, until the shard's next request.

**Cause.** A close pads the day's last block. A scan advances only with the events that it visits, and the padding was
archived, so no page reached the head.

**Fix.** Pages of reports and of fills advance over archived padding.

**Tests.** `HistoryReaderTest`: `shouldReadReportsThroughTheHeadOfAnIdleShardAfterAnArchive` and
`shouldReadFillsThroughThePaddingOfAnArchivedDay`.

**Cost.** None.
