# Three reproductions that rely on what a fix changed

The independent testers' scripts are not part of the project. Three of them stop in their set-up, because a fix has changed what they
rely on. Each was replaced by a copy with the smallest change, which shows the bug at `0979fb3c` and passes now.
An independent test (a model) checked that each copy is as strict.

| Script | Relied on | The copy |
|---|---|---|
| `gateway/archive_during_catch_up_skips_fills` | Lower IDs without a named day passing after `day archive`, which is how a retry traded twice | Names the day of its orders |
| `archive-reads/market_data_silent_after_archive` | A stored position being accepted under history ID 0, [as another cluster's was](../../bugs/client/cursors-with-history-zero.md) | Sends the history ID under which it got the position, as the protocol requires |
| `known/clock_jump_freezes_trade_times` | The trade during the jump having the false time, as proof that the clock had jumped | Takes the node's warning as that proof, and also requires a right time for that trade |

Since 0.4.0, `matching/reconnect_keeps_old_grace_period` fails too, because [each order keeps its period](../gateway/period-of-each-order.md). Its copy is a test of
that rule, and not of the old one: an order keeps the period of its connection, and a replace gives it the new one.

Since 0.5.0, `storage/non_ascii_path_stops_other_cluster` stops in its set-up, because it waits for a file in `/dev/shm`, and the [sync record](../../bugs/storage/restorable-sync-record.md) is no file.
Its copy also accepts two new rows of `/proc/sysvipc/shm`; an independent test (a model) found its verdict as strict. A harness that imitates a reboot must now delete those segments.
`disk_of_earlier_restore` requires the faulty node itself to run, which [refuses that disk](../../bugs/recovery/data-directory-of-another-restore.md); its other nodes and its fills are right.
