# The HTTP API

## Problem

Back offices, scripts and the dashboard need an interface without a client library. It must not add a
second copy of authorization, limits or retry rules, and must cost the order path nothing while idle.

## Design

| Question | Chosen | Rejected |
|---|---|---|
| How orders reach a shard | The server is a client of its own gateway, with one session for each token | HTTP on the gateway's loops: JSON and TLS for one slow firm would delay every binary client of that loop |
| Invalid tokens | Refused from the gateway's `Authenticator` | Letting the logon fail: each bad request would cost a TLS handshake |
| Fills | Pages from the shards' history, with one sequence for each shard as the cursor | A subscription for each request: a logon each time, and no point at which the list is complete. An epoch as the cursor: the open epoch still grows. |
| Numbers | Strings for prices, amounts and order IDs | JSON numbers, which JavaScript rounds |
| TLS | Always, and also plain HTTP on loopback | TLS only: the demo's link would open on a browser warning |

## Speed

One gateway and one token, closed loop, on 24 cores of a shared virtual machine. Phases lasted 4 s.

| Variant | Single orders/s, 1,024 connections | In batches of 1,000 | Saturated |
|---|---|---|---|
| A. 2 HTTP threads, and the session on a third (commit `d71a23d`), two runs | 30,847; 37,224 | 184,700; 182,257 | The HTTP threads; with batches, the session's thread |
| B. Sessions on the 2 HTTP threads, one run | 26,093 | 187,132 | Both threads |

My guess was that waking another thread twice for each request was the main cost, and that B would
remove it. It was wrong: per busy core, A did about 12,000 single orders/s and B 11,000. A profile of B
put half of the time in socket reads and writes and TLS, a quarter in Netty, and under 3% each in
parsing and writing JSON. With batches no method took more than 10%.

So there was no hot spot to remove. The gap was the number of threads: it followed the gateway's
event loops, which were under 20% busy while the HTTP threads were full. B was kept because in A one
token can never use more than one session thread, and then given four threads for each event loop.
On 14 cores, where a gateway has one event loop:

| Variant | Single orders/s | In batches of 1,000 |
|---|---|---|
| B with 1 thread, one run with the profiler on | 13,040 | 97,248 |
| B with 4 threads, three rounds of one run | 40,523; 46,303; 45,503 | 347,615; 364,820; 412,798 |

These runs did not alternate, and the gateway and the client library changed between them, so the
ratio is only approximate. In the last one the HTTP threads were 66% to 82% busy with single orders.

## Open

History has no index by firm, so a page of fills scans every firm's events. At 300,000 requests/s the
dashboard's lookup did not get through one minute of history in a page's 1 s, and the gateways' p99 at
that moment was 84 ms against about 25 ms before it (seen once). A gateway therefore runs only four
such reads at a time.
