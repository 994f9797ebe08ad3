# One shard at a million requests a second

## Problem

`news` at 3M/s puts 1M/s on one instrument. The cluster served 2.5M/s, with a p99 of 12 s after 13 s. I expected that the hot leader
shared its loop for too long. It did not: alone on its loop it served 0.82M/s, and `news` failed even at 2.4M/s. Each request took 1,180 ns
there, and 500 ns on a follower.
