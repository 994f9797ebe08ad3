# Checking real processes under faults

## Problem

The simulator has no CPU cost, JIT or TCP, and the load generator compares only digests. Neither
shows whether real processes under load keep each promise, or how long they take to recover.

## The checker

| Option | Verdict |
|---|---|
| A general linearizability search | Not built: exponential in the number of open `unknown` requests |
| Record the whole load | Not built: one recorded request makes about 20 events |
| Record 500 requests/s on reserved firms and instruments, beside the load on the same shards | Chosen |

The report stream gives the order of accepted requests, and the recorder retries every `unknown`
until it is final. Each query and rejection can then take its earliest possible position, with no
search.

The model book was written from the documentation, and its first run reported 63 violations. None
was a bug in the nodes. The documentation did not say which ID a cancellation carries, how a replace
that ends its order is reported, or that such a replace passes post-only. It does now.

Streams give only a lower bound on the settled epoch, and P4 needs an upper one. So the recorder also
reads the ledger linearizably every 200 ms.

## What it found

No run gave a wrong answer. Every failure was one of progress. Seeds 100 to 123 ran three times,
with unchanged limits, on 8-core virtual machines at 0 to 300,000 requests/s.

| Round | Outcome | Cause | Fix |
|---|---|---|---|
| 1 | 3 clusters did not start | The ephemeral port range began at 16384, so proxies took nodes' ports | Read the range |
| 1 | 4 did not recover in 120 s; round stopped | Each retry decoded a history block | The retry cache; see history.md |
| 2 | Stalls of 17 to 27 s at only 30,000/s | Query fan-out | Below |
| 2 | 2 missed the 30 s limit, 4 the 120 s limit | Replay after a restart | Below |
| 2 | The kernel killed a JVM on 6 machines | The runner's 12 GiB heap and the nodes' exceeded the memory | 18% for the runner |
| 3 | All 24 passed, and so did 19 new seeds | | |

**Query fan-out.** The wrong guess was duplicate lookups again. A profile showed a matching loop
saturated in `HistoryReader.queryRequest`, although only about 3 queries a second named no
instrument. The gateway sent such a query to shard after shard until it met an unavailable one, and
then failed it, which freed its window. Clients repeated it every 50 ms, and each shard searched all
of its instruments. The loops then missed pings, which made more shards unavailable. So one dead
shard could stop the others, against F1. The gateway now checks all shards before it asks any.

**Replay.** The 64 MiB snapshot threshold applied to each group, but one thread replays all groups of
a loop. It now applies to their sum. The price is a shorter log in memory, so a lagging follower
needs a snapshot sooner; one was seen downloading a shard twice. The cost in throughput was not
measured. Having slow followers download a snapshot was rejected: it does not help when all restart.

These two fixes were measured only together. Seed 117's worst time until trading resumed fell from
27 s to 11 s, and seed 102's worst time until all nodes were up from 53 s to 19 s.

**Resend after logon.** Round 3 still came close to the 30 s limit after `kill_all`. Each client sent
its whole backlog, up to 4M requests in all, to cold nodes. It now starts with 8 requests for each
shard, and grows as it does after a refusal. Worst time until trading resumed, with `--kinds kill_all
--faults 4 --load-rate 300000 --matching-nodes 5`, each run on its own machine:

| Seed | Whole backlog | Gradual |
|---|---|---|
| 301 | 19.8 s | 17.3 s |
| 302 | 29.7 s | 17.8 s |
| 303 | 12.9 s | 14.7 s |
| 304 | 38.8 s, failed | 16.0 s |

## Separate machines

The run at 300,000/s preceded the last fix. It passed, but fell behind even before the first fault.
The load machine's tunnel process used a whole core, and its interface dropped 906,106 packets beside
8.5M sent.

A second run, with all fixes, offered 100,000/s. Through a set-up error its replacement node started
only after the load. The audit failed with 64 unchecked replicas until then, and passed afterwards.

## Review of the checker

The checker was reviewed independently of its author. The changes after the 63 violations were
right, and neither admits a second answer. One stopped matching a cancellation to the order's own
submission, which has the same ID. The other now requires the acceptance of a post-only replace that
ends its order, where it had required a rejection; such a replace cannot trade.

Four scripted anomalies did pass the checker, and now fail it:

- a query misses a rejection that an earlier query found;
- a query misses an ID for which another request was already rejected as a duplicate;
- two concurrent cancels both use up one ID;
- after healing, a shard decides cancels but refuses every order.

## New seeds after the speed work

| Commit | Simulation seeds | Failed | `fault-test` runs | Failed |
|---|---|---|---|---|
| `a3ae63a` | 42,000 from 1,000,001 | 1,038,244 | 48, with 1,004 faults | 2032, 2040 |
| `2b07716` | 102,000 from 3,000,001 | 3,023,266 | 50, with 1,009 faults | 4000, 4017, 4021 |

A round between these was stopped when further changes arrived. The 34,000 seeds and 20 runs that it
had completed passed, and so did its run on separate machines.

**A trusted replica without a durable log** (seed 1,038,244). A replica discarded a corrupt snapshot
at index 26. Its WAL still held entries 1 to 61, so it counted as intact. But the snapshot had
released them, and the log recycled them: the next start found entries from 17 and no snapshot. One
wiped peer then made a damaged majority. The wrong guess was a stale reset record.

| Option | Verdict |
|---|---|
| Append the released entries again | Not built: another loop's write can recycle them first |
| Start as damaged whenever the released index exceeds the snapshot's | A replica that is refilled by entries alone is damaged again at every start |
| The same, and atomically replace the released index with the damaged mark | Chosen; the seed then passes on the old build |

The earlier 100,000 seeds had missed this. It needs the loss of a snapshot while the WAL still starts
at index 1.

The failures of the last round are explained in corruption-repair.md (seed 3,023,266) and
overload-recovery.md.

## New seeds after moves, controls and trading days

| Commit | Simulation seeds | Failed | `fault-test` runs | Failed |
|---|---|---|---|---|
| `0e3dd9e` | 1,500 from 8,000,001 | None | 1, on 7 cores at a load average over 100 | 7000 |
| `4b72f89` | 12,000 each from 8,100,001 and 8,200,001 | None | 24, with 421 checked faults | Crash: 7032, 7035. Over 120 s: 7011, 7015, 7033, 7041. Full disk: 7037. |
| `c310919` | 100,000 from 9,000,001 | 9,058,727 | | |
| `53056c5` | 30,000 between 9,260,001 and 9,336,000 | None | 51, with 1,152 checked faults | 8000, 8006 |
| `764c097` | 4,000 each from 10,000,001 + 4,000 k, for k = 1, 3, 5, 6, 9-15, 17, 20, 24-37 | None | | |

**Both followers of a shard crashed** (seeds 7032 and 7035). A batch of requests can seal epochs through
its causal cut, and so close a day. The expiry of that day's orders yields the loop after about 500 of
them. A follower prefetches an entry once it is suspended, and skipped to the offset of the next
request, which was still 0. The entry is the same on every follower, so a majority stopped.

The simulator passed 125,500 seeds without this crash. The probable reason is that the expiry's step is a
constant, and its books are far smaller. Real processes found it in 2 of 24 runs, with 199 closes; after
the fix, 492 closes passed. A step size that the simulator draws, like its other sizes, is not built.

**Saturation.** At 300,000 requests/s, 1 of 6 runs with 20 faults passed before catch-up-pacing.md, and 6
of 8 with 16 faults after it. The seeds and machines differed, so this is no controlled comparison. In
seed 7000, trading resumed 46 s after `kill_all`, and node ports logged failed TLS handshakes for a
minute. The guess that a link's timeout aborts its own handshake was wrong: only open connections time
out there. The cause was not found, beyond the lack of CPU.

**Two failures were the test's.**

| Seed | Observation | Change |
|---|---|---|
| 2244 | The last probe was refused with `trading_day_archived`. Its client was disconnected, and still had day 1. | The client must first learn of a later day, within the usual 30 s. |
| 9,058,727 | A reader's trades jumped from 2 to 6. The missing ones had report sequences up to 50, and the archive ended at 53, which is the documented exception. The reader had paused before its first trade, so the back office had not waited for it. | Only such a reader may skip, and only to the first retained trade. Delaying the archive instead would have changed the run, and left the exception untested. |

**Review of the changed tests.**

- The rewritten load verification has every earlier check. Passive sides now also bound an instrument's
  range of fills, which is stricter.
- The rule for a byte without any copy applied 6 times in 108,000 seeds. With `hasAllVotingReplicas`,
  each seed still has about one flipped bit and one rollback on average.
- `check-mutants` refused to start, because two mutants no longer matched their lines and no build runs
  it. Of four new mutants, one survived: no test had a move keep a responsive majority. All 27 are now
  caught.
- The simulator's check of loop ownership missed frames that extend an earlier one.
- `FixTest` gives one `order submit` a longer timeout, so it no longer shows that the command fails over
  within its default.

On separate machines, `status` showed no problem for a matching node that had been cut off from its peers
for a few seconds, while the operator could still reach it.

## Every interface on the final code

**Problem.** The recorder used only the Java client. No HTTP client had run under faults, and FIX, market data
and statements had done so under load only in the simulator.

| Option | Verdict |
|---|---|
| Add FIX and HTTP traders to `record` | Not built: its checker relies on one event loop for real-time order, and on a final result for every retry, while FIX rejects a resent order |
| QuickFIX/J as the initiator | Not used: the gateway and `FixFailoverTest` already use it, so its mistakes would cancel out |
| Separate Python clients on other firms and instruments, beside `record` and the load | Chosen. They share no code with the venue, and leave the matching rules to `check`. |

The checker plants 17 anomalies in every record that passes, and reported all of them each time. Its first trial
failed through its own fault: the order file lacked two required columns.

| Commit | Simulation seeds | `fault-test` on 8 cores | At peak rates | Every interface | Failed |
|---|---|---|---|---|---|
| `f865853` | 1,200 from 20,000,001 | | | | None |
| `0d26cca` | 36,000 from 21,000,001; 32,000 from 21,100,001 | 62 runs, 1,418 faults | 3 runs, 19 faults | 2 runs | None |
| `4396505` | 102,000 between 23,000,001 and 23,204,000 | 18 runs, 386 faults | 1 run, 8 faults | 2 runs | None |

Three unfinished batches of seeds were stopped with their machines, and are not counted.

**The saturated seeds.** These had failed at 300,000 requests/s. They ran once on each commit, with the same options and
limits; the recorder has since gained credentials and additions. Worst seconds until trading resumed, and until all nodes were up:

| Seed | Options | `0d26cca` | `4396505` |
|---|---|---|---|
| 304 | `--kinds kill_all --faults 6` | 42, 42 | 33, 39 |
| 6010 | | 49, 49 | 37, 37 |
| 7037 | `--matching-nodes 5` | | 9, 40 |
| 7041 | | | 31, 31 |
| 8000 | `--faults 16` | 38, 39 | 30, 33 |
| 8006 | `--faults 16` | 34, 34 | 52, 57 |

[Flow control](../performance/flow-control.md) removed the misses of 120 s. But at this rate the probe orders now take a median of
6 to 8 s and at worst 52 s, against 0.8 s and 32 s at `53056c5`. Most of these seeds were chosen for being hard, so
that is no controlled comparison. Seeds 7011, 7015 and 7033 last ran at `739dacf`, on 8 cores of a shared machine, and
passed with 25 and 25, 54 and 56, and 22 and 51 s.

**Seen, and not changed.**

- **A cut-off gateway keeps its clients.** One fault had moved all clients to the first gateway, and the next cut
  that gateway off from every leader for 8 s. The load fell to zero, although the other gateway reached every shard.
  No check failed, because progress is required only after healing. Failing over on `no_leader` was not built: while
  a shard is down, it would make 40,000 clients reconnect in a circle, and could trigger cancel-on-disconnect. A gateway
  would first have to learn that another one reaches more shards.
- **Overload outlasts a fault at peak rates.** In seed 22001 the load kept about 4M requests pending, its limit, until it
  stopped. The end of that backlog drained at only 350,000 to 410,000 requests/s. The guess is that it belonged to
  one busy shard; that was not measured.
- **A gateway can offer a client fewer instruments than it knows.** The client logs a warning with a stack trace, and connects
  again. The first 62 runs logged 701 of these, without a wrong result for an added instrument.

**Review.** The changes from `c3fac1b` to replication pacing, snapshot downloads, record packing, log pages, parallel
lookups, session moves, low-priority frames, shared scans, the ledger's windows, credentials and FIX resends were read
independently of their authors. That found no wrong answer. Of the changed tests:

- `ReplicaHostTest` allows a refilled follower 105 ms more, but then requires all 3,500 values instead of over 3,400.
- `fault-test --duration` draws the same random numbers, and still waits for the last recovery.
- `ApplySchedulerTest` requires a larger share for leaders, in a narrower range.
- The tests of the removed pacers and of the credential file went with their classes.

## The check of release 0.2.0

Duplicate detection, the history format, the book, the rules of trading days, failover and flow control had been
rewritten without a fault campaign. `docs/testing.md` of `c593e1bd` has the final runs. Before them, `ef96ac16`
passed `fault-test` seeds 31001 and 31002 (40 faults, at 10,000 and 30,000 requests/s) and one run of every interface.
Every failure came from the simulation, because no test of real processes archives a day under faults.

| Commit | Seeds | Failed | Cause |
|---|---|---|---|
| `ef96ac16` | 3,000 from 31,000,001 | 31,000,459, 31,000,854, 31,001,281, 31,001,789, 31,002,394 | An undated request from an outdated session |
| `3713a270` | 11,000 from 32,000,001 | 32,010,241 | The first fix of that |
| | | 32,002,150, 32,005,660 | The simulated disk |
| | | 32,003,866 | An unread error in a write-ahead log |
| `4f162c72` | 3,000 from 33,000,001 | 33,001,467, 33,001,924 | The check of a refusal's day |

**An undated request from an outdated session.** The client stamps a request of an unknown day with its session's day.
If that day was archived on arrival, the shard answered `trading_day_archived`, while another attempt of the same order
was accepted. No order executed twice.

| Option | Verdict |
|---|---|
| Exempt a refusal in the checker if an attempt of a later day was pending | Built first, and three seeds passed. Discarded: in seed 31,001,789 the refusal hid the result of a retained order, so the guess that the checker was wrong was itself wrong. |
| Give a repeat its first result (`548e5604`) | Needed, but a new order still got both answers |
| Decide every undated request by its ID (`75686236`) | All five seeds passed, but it gave a wrong answer once in 11,000. An outdated cancel used up the forgotten ID of its order for the archived day, so the retry of that executed order got `cancelled_before_arrival`. |
| Record such a use under the first retained day | Not built: the cancel could still end a later order under the same ID |
| Decide only a new order by its ID (`4f162c72`) | Chosen. Its own ID is the only one that it touches. |

An undated cancel or replace from an outdated session is therefore still refused. The simulation had required that the
first use of its ID be archived. It now also accepts that refusal if the attempt's own session had an archived day.

**The simulated disk** kept a read error at a position that a power loss had removed from the file. Every read of the
block then succeeded, and its truncation failed, which no device does. The error now goes with the byte, as it did
in a truncation.

**An unread error in a write-ahead log** (seed 32,003,866). A replica restarted without finding its read error, and counted
as intact. A second replica lost its snapshot. At its next start the first could not read a batch header, so two of three
were damaged, and the shard halted as it must. The probable reason for the delay is that a start ignores errors in a segment's
unused blocks, and the log's end then reached that block. Treating every such error as damage would find it earlier; that
was not tried. About one seed in 20,000 failed this way, until
[recovery overwrote such blocks](../storage/lost-snapshots-and-read-errors.md#the-log-grew-up-to-an-ignored-error).

**Unsynced bundles.** In the first run on separate machines, no node restarted after its power loss: `cp` had left
`cluster.toml` and the credentials unsynced, and they came back empty. The run went on with growing majorities down, and passed
every check once the files were copied again. `format` now syncs the cluster directory, and the installation steps have `sync` for the program.

**Review of the web interface tests.** `HttpArchiveTest` has every assertion of the test that it replaces. The paging test
still requires more than one page and exactly its IDs, now 12,000. The metrics test requires exactly two more samples in each
histogram; it no longer requires that their totals equal the request counter, which a rejection in an earlier test could have exercised.
