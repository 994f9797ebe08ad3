# `/metrics` hung on a stalled file system

**Found by** an independent test of the operator's tools (a model).

**Symptom.** With the data directory on a paused FUSE mount, `/metrics` did not answer.

**Cause.** The one serial scrape called `statfs` without a timeout.

**Fix.** One separate thread reads the free space. After 1 s the scrape omits `rivanne_disk_free_bytes`.

**Test.** `FreeSpaceReaderTest`.

**Cost.** A short-lived thread for each scrape.
