# A gateway that was cut off from the ledger delivered no nets and no error

**Found.** By an independent test of reads (a model), in 2 of 2 runs. For 40 s one gateway sent reports and heartbeats, and none of the nets that another delivered.

**Cause.** Only lost shards made a gateway send sessions away. `NetsFeed` polled without a limit.

**Fix.** A shard seals at most 100 epochs beyond the settled one, so its open epoch proves that older epochs have settled. If the feed's next epoch is among them, and no
ledger replica delivers it for 5 s, the sessions that subscribe to nets get session error 6. That is about 15 s after the partition. An outage of the ledger stops the
shards' epochs too, and moves nobody.

**Test.** `StalledNetsTest`.

**Cost.** While every gateway is cut off from a running ledger, such sessions reconnect about every 7 s.

**Rejected.** Sending all sessions away, or refusing logons. The gateway still trades, and a fault on all gateways would stop the venue. Comparing with other
gateways, because the partition may hide them too.
