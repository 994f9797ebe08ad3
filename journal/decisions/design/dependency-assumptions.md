# The code against the specifications of what it relies on

## Problem

The simulator replaces the JDK's files, Netty and TLS, and the FIX tests use an initiator with default
settings. A wrong assumption about any of those passes every test. So a model that did not write the code
read it beside their sources, extended the fuzz targets, and sent abrupt and malformed input to a real cluster.

Each fix has a test that failed before it, unless the table says otherwise.

## Files

Sources: `src.zip` of Temurin 25.0.3 (`IOUtil`, `Util`), `fsync(2)`, `posix_fadvise(2)`, `systemd.exec(5)`, and
EnterpriseDB's article on lost page writes.

For a direct write of a heap buffer, `Util.getTemporaryAlignedDirectBuffer` takes the thread's cached
buffer, and drops it without freeing it unless it happens to be aligned. Since those buffers come from
`malloc`, no collector frees them. Resident memory after 2,000 write-through writes, from 21 MB, one run each:

| Write size | Before, MB | With an aligned buffer for each thread, MB |
|---|---|---|
| 1 MiB | 2,079 | 32 |
| Random, with a maximum that rises to 1 MB | 339 | 32 |

The first experiment showed no growth, and nearly dismissed this. It ran through the source launcher.
The likely reason is that `malloc` no longer used `mmap` for that size, and soon returned an aligned address.

| Finding | Fix |
|---|---|
| After a failed sync the data stays readable. A repeated backup kept such an extent, and could not be restored after a reboot. | Sync and evict before comparing. The audit before a day is deleted does the same, without a test of its own. |
| New cluster, credential and backup directories were not synced in their parents. | `DurableFiles.createDirectories` |
| An export's `control.csv` could appear empty, or before its files were durable. | Sync and rename. No test. |
| With `PrivateTmp`, each unit had its own file of CPU claims, so the nodes of a host would pin the same CPUs. | A shared `RuntimeDirectory`. From the manual only: not run under systemd. |

Correct already: short reads and writes, the order of sync, rename and directory sync, failed syncs of the
WAL, and file locks. Nothing interrupts a thread that uses a `FileChannel`. Every binary file format and
protocol has a version.

## Netty and TLS

Sources: the 4.2.21 source jars of Netty's transport and HTTP codec, and the head of its 4.2 branch for `SslHandler`,
the OpenSSL engine and `ByteToMessageDecoder`.

| Finding | Fix |
|---|---|
| A client that closed right after its handshake stopped the gateway. The listener of the channel's registration ran after Netty had emptied the pipeline. On the FIX port, the same race leaked a buffer. | Attach the listener before registering. |
| A session ticket let an expired certificate pass the node port's identity check, shown with one that lasted 4 s. | Check the validity with the name. |
| `ChannelOutboundBuffer.isEmpty` ignores unflushed bytes, so a direct write could overtake a TLS record. | `totalPendingWriteBytes` |

Reading missed the first, and so did the socket tests under paranoid leak detection. A script that
connects, sends a fragment and closes found it within 60 rounds. A null check was the first fix, and would have left
the leak. With the real fix, 640 rounds on three ports gave no error and no leak report.

Tokens are checked at each logon and HTTP request, so resumption cannot bypass a revocation. Python's strict
verification accepts the certificates of the binary, FIX and HTTP ports. A load with the JDK's TLS and a key limit of
64 KiB did not reconnect. An earlier such run timed out on the overloaded machine, and that did not recur.

## FIX

Sources: QuickFIX/J 2.3.1 (`Session`, `Message`, `DataDictionary`, the converters), and the FIX 4.4
Orchestra file. The prose volumes of FIX 4.4 were not read.

| Finding | Fix |
|---|---|
| A user-defined field after a repeating group is parsed into it. An order with `Parties` lost its self-trade prevention. | Copy the venue's tags out of groups. |
| A mass cancel has no `Account` in FIX 4.4, so a session for several firms could not send one. | Accept it, or 7001. |
| An initiator that sends `NextExpectedMsgSeqNum` waited for a resend that never came. | Enable it for such a Logon. |
| The Logon was parsed without the dictionary, so `RawData` could break it. | One parser |
| `SymbolSfx`, `PriceType` and `TargetStrategy` were ignored, and cancel-on-disconnect was accepted without heartbeats. | Refuse them. |
| A second Logon took the session over before QuickFIX/J checked its fields, `SendingTime` and sequence numbers. | Check them before the first save. |
| Each SequenceReset counts from 1 to `NewSeqNo`, on the event loop. | Apply it in `fromAdmin`. One to 1.9 billion now takes 3 ms. |
| A static map keeps every date that was ever validated. | Clear it by reflection. |
| Pausing a channel does not end its current read, in which each ResendRequest adds 2,048 messages. | Hold input while the output is full. |
| The resend buffer had no bound in bytes. Messages after a gap had no shared bound, and heartbeats among them recurse. | 1 MiB; `GapBudget`, which has only a unit test |

An upgrade would not help: the counting loop and the map are still in QuickFIX/J's newest source. The library
starts no thread here, because its acceptor is not used.

## SBE, HTTP and CSV

Sources: chapter 5 of SBE 1.0, RFC 9110 and 9112, OWASP's page on CSV injection, and the `datatest`
manual's list of Excel's conversions. No spreadsheet was run.

| Finding | Fix |
|---|---|
| Generated decoders accept any group block length, so 24 bytes decoded as 65,534 elements. | Check each group. |
| A half-closed HTTP client lost its response. Absolute URLs, `Date`, the `Host` check, 414 and 431 were missing. | Added |
| `--format spreadsheet` left `MAR-1`, `TRUE`, `a;=1+1` and 16-digit amounts unmarked. | Marked |

`promtool check metrics` accepts every role's metrics, and `openapi.yaml` passes a schema validator.

## Fuzzing

Ten new targets cover FIX, HTTP, JSON, archives, backups, controls, host lists and workloads. All 27 ran for 60 or
120 s on a heavily shared machine. Those that start a simulated cluster made only 200 to 27,000 runs.

| Finding | Fix |
|---|---|
| A listing with a shard that does not exist was committed, and stopped the gateway. It needs the operator's certificate. | The node refuses it. |
| `Replacement.readFrom` threw the wrong exception type, without effect. | Corrected |
| The log entry target cut a record away from the literal that it refers to. | A fault of the target: a leader packs records again. |

## Left as it is

- Wrong FIX framing ends the session. Over TLS it can only be a fault of the initiator.
- A FIX session whose reading is paused for 2.4 heartbeat intervals times out.
- A status request reports an expired order as cancelled.
- `--format csv` stays exact, because programs read it. An ID or a symbol may have any printable
  character, so every escaped form is another valid value. Only `--format spreadsheet` is safe in a spreadsheet.
- The load generator's control messages and the recorder's files have no fuzz target.
