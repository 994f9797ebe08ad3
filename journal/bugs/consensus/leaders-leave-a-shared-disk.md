# Leaders moved in a circle while a shared disk was saturated

- **Found by** an independent test of the system at its full size (a model), which could not tell the cause, because no event named it.
- **Symptom.** While the backlog of a ledger outage drained, up to 34 shards changed their leaders within a second, without a pause or a lost peer.
- **Cause.** The machine wrote 550 MB/s, the limit of its disk, and a write of each node's log in turn outlasted the election timeout. Each node then gave all its shards to peers that were about to do the same. A patch that logged
  each rule showed 84 transfers in 2 s, all for a stalled log.
- **Fix.** An unhealthy leader needs a follower whose syncs keep up: at two checks in a row, it has all that the log held 50 ms earlier. After a second, any electable follower suffices, as before. Every rule but the balancer's and the preferred
  replica's now logs `leadership_given_up`.
- **Test.** `DiskHealthTest.shouldKeepTheLeaderWhileASharedDiskDelaysEveryLog`.
- **Cost.** Where every follower is over 50 ms behind, a stopping or unhealthy leader hands over a second later.
- **Still open.** In the one full-size run afterwards, on a machine with other work, one node still gave up its 22 leaders as `unhealthy`, and another one leader.
- **Wrong guesses.** The heap's estimate, and the balancer's idle timeout. And a stall of all disks at the same instant moves nothing, so the first test passed without the fix.
