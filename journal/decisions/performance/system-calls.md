# What a write and a read cost, and how many to make

## Problem

Sockets and TLS took about 900 ns of a request on gateways, 600 on matching loops and 500 in the load, and the turns of
connections were half of the median latency. The budgets are 700 ns for a whole gateway and 350 for matching nodes' sockets.
**Neither is met.** Reads became a fifth to a quarter cheaper, and I spent that and more on latency.

## Method

`open` on 32 vCPUs with 15 matching, 6 gateway and 5 load loops. All processes changed their setting every second, in
shuffled order, so that the settings shared a host. Figures are the medians of a setting's seconds, for each of three runs, which all verified.
One series had a quiet host; the other had 430 to 870 s of steal time in a run. The switches, their driver and the C program are in commit `41674750`.

## Who writes

Thousands of writes a second, and µs for each with its encryption, before the changes:

| Link | 300,000/s, quiet | 1.5M/s, quiet | 2.2M/s, overloaded by steal |
|---|---|---|---|
| Client to gateway | 129, 9.4 | 105, 11.5 | 72, 14.7 |
| Gateway to client | 149, 9.4 | 136, 10.6 | 89, 14.8 |
| Gateway to matching | 76, 9.7 | 68, 10.5 | 59, 13.5 |
| Results and feeds | 183, 9.2 | 140, 9.6 | 13, 22 |
| Raft entries and acknowledgements | 185, 10.6 | 83, 12.4 | 7, 30 |

The count falls as the rate rises, because loops spend spare time on smaller writes. So ns for a request say little about capacity.
On 16 CPUs at 1.2M/s, `ss` counted 1,700 Raft control segments a second, and pure ACKs were 9% of all packets.

## Inside a write

The kernel takes 82% of it and TLS 17%. The receiver's softirq is half of the kernel's part, and waking its epoll a tenth.
A C program exchanged 1,000 bytes on 48 connections; µs for a write with its read:

| Method | Two CPUs, three trials | One CPU, no pauses, two trials |
|---|---|---|
| epoll | 8.5, 10.5, 10.2 | 5.9, 5.8 |
| Edge-triggered epoll | 8.0, 10.6, 9.6 | 6.0, 5.9 |
| io_uring: four sends in a submission, multishot receives | 9.4, 11.1, 6.7 | 5.8, 5.9 |
| No readiness at all, as a bound | 8.3, 9.6, 5.9 | 5.4, 5.0 |

The third trial's machine changed speed halfway. **Wrong guess: that cache lines moving between cores were most of the cost.** On one
CPU with warm caches a write still takes 5 µs, spread over the whole TCP stack. So io_uring was not built.

- **The cipher** is AES-128-GCM. With warm caches a record takes 0.5 µs and 0.07 ns a byte; in the cluster about 2 µs, so the rest is cache misses.
- **Pure ACKs.** A socket that gets two segments without sending one acknowledges them inside `recv`. That is a third of the call's time, and I found
  no socket option against it. It ends when both directions are written equally often.
- **Writing in bursts** of 4 or 8 made a write about 5% cheaper, with no change of latency that I could show.

## Reads past the pipeline

Netty's channel, pipeline, allocator and TLS handler are about twenty objects for each socket, over which the samples were spread. `ReadInterceptor` now takes
input events before the channel, and `DirectReader` reads and decrypts through buffers of the loop. Closes, errors, NIO and the JDK's TLS stay with Netty.
In one profile at 800,000/s, the two paths alternated every 128 ms. Samples of reading, without frame handlers:

| Loops | Pipeline | Direct |
|---|---|---|
| Gateway | 458 | 333 |
| Matching | 432 | 349 |
| Load | 335 | 271 |

Owning the sockets entirely would have meant a second implementation of closing, queued writes and moves between loops, for the remaining 15 to 26 samples.

## Shorter turns for small writes

Acknowledgement p50/p99 in ms on the quiet host. The interval is a multiple of the median write; 4.5 still applies from 512 bytes on.

| Setting | 300,000/s | 1.5M/s |
|---|---|---|
| Before | 3.02/5.8, 2.99/5.2, 2.85/5.4 | 4.69/10.7, 4.81/9.0, 4.72/8.6 |
| Direct reads | 2.92/5.4, 2.56/4.5, 2.93/5.8 | 4.40/9.2, 4.61/7.9, 4.35/8.1 |
| **Also 2.7 for an empty write** | 2.22/4.3, 1.94/3.7, 2.02/4.4 | 4.24/7.4, 3.99/7.7, 4.30/8.1 |
| The same with 2.0 | 2.42/4.5, 2.07/4.1, 2.10/4.3 | 4.04/10.2, 4.25/7.9, 4.38/9.3 |
| 2.7, and links at 75% of the clients' rate instead of 50% | 2.26/4.1, 2.32/4.6, 2.00/4.2 | 3.94/7.4, 4.44/9.0, 3.99/7.4 |
| 2.7, and links at 35% | 2.28/4.6, 2.12/4.1, 2.32/4.5 | 4.46/10.2, 4.54/8.2, 4.71/8.6 |

The price is 50% more writes by gateways and the load at 300,000/s, where gateway loops are now 97% busy instead of 77%, with work that yields to requests. Only polling
loops do it, since they have their CPU anyway. At 3M/s most writes should exceed 512 bytes, which keeps [the pace that won there](stalls.md); that rate was not run.

I did not use a loop's idle time as the signal. The load is the idler side, so it would speed up, fill the gateways with reads, and slow them down again.

## Pacing the matching loops

**Wrong guess: that their tiny writes cost latency.** At 300,000/s with steal, p50 in ms and the matching loops' busy share in the second and third run:

| Shortest interval | p50 | Busy % |
|---|---|---|
| None (kept) | 5.3, 6.6 | 58, 52 |
| Results 500 µs | 5.2, 4.9 | 57, 57 |
| Raft 250 µs | 5.2, 5.1 | 54, 51 |
| Both | 5.3, 6.0 | 53, 49 |
| Both, unless the loop is idle | 5.6, 4.9 | 58, 55 |
| Results 1 ms, Raft 500 µs | 6.0, 7.6 | 45, 42 |

Log syncs already group results, so short intervals remove few writes, and long ones add latency. An overloaded loop needs no rule, as the first table shows.
A quiet host near saturation was not measured.

## Not built

One link from each gateway process to each matching loop would leave 30 of 90. I estimate 0.6 ms less at 300,000/s, or a tenth of the gateways' time in a burst. But two
thirds of all bytes would cross threads, and a stalled gateway loop would delay 5/18 of the requests instead of 1/6.

Routing was left at about 400 ns. A quarter of it is for each batch, spread over five methods of 1 to 2% of a loop each.
