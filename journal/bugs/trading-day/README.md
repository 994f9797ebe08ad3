# Bugs: day close, archives and clocks

- [A restored day could never be archived](archive-across-a-restore-gap.md)
- [An interrupted `day archive` could not be repeated after a tick change](archive-after-a-tick-change.md)
- [A tick change overtook an earlier split](change-overtakes-a-split.md)
- [An upgraded shard lacked prices, and its days could not be archived](prices-after-an-upgrade.md)
- [A schedule ran on outdated time zone rules unnoticed](time-zone-rules.md)
- [`day verify` passed an empty `SHA256SUMS`](archive-checksum-lines.md)
- [An archiving during a read gave wrong answers](archive-during-a-read.md)
- [An archive without the added firms and instruments](archive-listing.md)
- [`day archive` accepted the incomplete archive of a restored cluster](archive-of-a-restored-cluster.md)
- [`day archive` ignored `--timeout` on a full disk](archive-on-a-full-disk.md)
- [`day archive` freed nothing on a follower that saved space](archive-on-a-full-follower.md)
- [A clock jump froze a shard's times](clock-jump.md)
- [Two wrong clocks of eight outvoted a right one](clock-minority-in-a-partition.md)
- [A right time fell when most clocks jumped back](clocks-that-jump-back.md)
- [Shards accepted the day close of a replaced ledger](day-close-of-a-replaced-ledger.md)
- [A clock fault moved the day's open](day-open-after-a-clock-fault.md)
- [A recovered shard traded and changed positions before `reopen`](effects-before-the-reopening.md)
- [A retry got the rejection of another request](future-day-rejection-for-a-retry.md)
- [Readers stalled on an idle shard after an archiving](idle-shard-after-an-archive.md)
- [A late cancel or replace changed a later day's order](late-change-of-a-later-order.md)
- [A shard that missed the open stayed closed during the closing auction](missed-open-skips-closing-auction.md)
- [A committed close that `day` did not show](pending-day-close.md)
- [A later day's rejection answered the retry of an archived order](rejection-given-to-an-archived-order.md)
- [A request that was rejected for a future day executed later](rejection-of-a-future-day.md)
- [Archiving turned the open day's rejections into `unknown`](rejections-after-an-archiving.md)
- [Final rejections became unknown at a close or an archiving](rejections-became-unknown.md)
- [Report times fell, and shards without a false report stood still](report-times-that-fell.md)
- [A right time fell when nodes started with slow clocks](restart-with-slow-clocks.md)
- [After a restore or recovery, the schedule closed the wrong day, or none](schedule-after-a-recovery.md)
- [The loss of a tolerated zone stopped the schedule](schedule-without-a-zone.md)
- [A second clock jump within a minute of a correction gives a false time](second-clock-jump.md)
- [`day close` did not name a silent gateway](silent-gateway-at-close.md)
- [Steps and commands ended the wrong auctions, or none](steps-against-phases.md)
- [Commands met a change, a halt or an auction that was still waiting](commands-against-waiting-phases.md)
- [An auction uncrossed before firms could send orders](uncross-without-time-for-firms.md)
- [A shard that lacked the closing step traded past the close](trading-after-an-outage.md)
- [Refusals for an archived day were called rejections](undecidable-requests.md)
- [A final rejection became `unknown` after an archiving](unrecordable-rejections.md)
- [An upgrade after `close` skipped the day close](upgrade-after-an-early-day-close.md)
