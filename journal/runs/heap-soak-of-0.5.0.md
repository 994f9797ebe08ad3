# The heap estimate over an hour

`scripts/soak/measure-heap 12` ran once, for 67 minutes: 12 trading days at 15,000 requests/s with text IDs, retries and microbursts, on 8 shards with heaps of 1 GiB. It had 4 CPUs of a saturated machine,
so it shows no speed. The build had the heap budget, but not yet the release of fill buffers or the later changes to unconfirmed requests.

No node exited, and every load verified. In all 36 samples, the estimate was between 8% below and 3% above the live heap.

| Day | Live heap of the three nodes, MiB | Estimate, MiB |
|---|---|---|
| 1 | 241 to 249 | 249 to 250 |
| 6 | 388 to 395 | 364 to 366 |
| 12 | 410 to 417 | 386 to 387 |

From day 6 to day 12, with three days unarchived, the live heap and the estimate each rose by about 22 MiB. The cause of that rise was not examined.
