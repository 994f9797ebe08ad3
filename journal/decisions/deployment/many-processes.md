# Deployment, shared load runs and 192 local nodes

## Placement

A rule of "never two replicas in one zone" cannot place five ledger nodes in three zones. `deploy` therefore
takes zones and racks, and writes for each role the coarsest domain that suffices. Everything else then checks
one string for each node. Shards keep the local cluster's placement, which takes neighbors in a cycle of
nodes; `deploy` only orders that cycle. That needs no domain to exceed a third of the nodes. A larger one
could not take its share of the replicas anyway.

Only a new cluster's bundles allow `format`. A marker in every bundle would invite formatting a replacement.

## Load from many hosts

Independent processes with a common start time and a merge step would need no protocol. But a process
cannot know when the others have stopped filling its resting orders, so it could end only by a guess. One
process therefore drives the existing stages for all. It also sends each its firms: if each computed the
assignment, a different order of floating-point sums could give one firm to two processes.

## 192 nodes on one machine

With 18 nodes, one took 347 MB and 22 s of CPU time for a start and a short load. 192 would have needed about
67 GB and three minutes of the whole machine. With an initial heap of 48 MiB and without the optimizing
compiler, all 199 processes took 37 GiB and 1,711 s of CPU time to start, which was 105 s on 24 cores. The two
options were not measured apart. Just after the start, the idle cluster still used 18 cores: each replica wakes
about 200 times a second, mostly in code that is still interpreted, I assume.
