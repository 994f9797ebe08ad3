# A firm could exceed its order rate

**Found by** a review of the journal (a model), and the last case by an independent test of matching (a model).

| Case | Admitted at a limit of 30/s in 18 s, simulated | Cause | Fix |
|---|---|---|---|
| Two gateways that cannot reach each other | 1,138 | They exchanged their usage only directly | Reports are acknowledged. While a gateway is silent, they also go through the matching nodes. |
| Simultaneous bursts on two gateways, every 1.2 s | 844 | A bucket's debt was capped at 0.1 s for each gateway, which forgave most of each burst | The cap is one second for each gateway |
| A limit that only some shards have | | Spare permits from a shard without the limit admitted orders for the others | No spare permits while the shards' limits differ |

The first two now admit at most 600. The low cap had protected a firm from the reports that pile up for a paused gateway. A connection now
holds at most four unacknowledged reports instead. The exchange also follows changes of the topology; it used to know only the gateways
of its start.

**Tests.** `ControlScenarioTest.shouldKeepTheAverageRateThroughBurstsAndPartitions` and
`FloodIsolationTest.shouldNotAdmitOrdersUnderTheRateOfAnotherShard`.

**Cost.** Once any firm has a limit, each gateway has one more connection to each matching node, and sends a report at every tick.

**What remains.** Simultaneous bursts can still take one second's worth from each gateway, which the firm then repays.
`ControlScenarioTest.shouldAdmitOneBurstOverAllGateways` is expected to fail. Until a message arrives, a gateway cannot tell a lone burst,
which it must admit, from one of several. So it must refuse or wait:

| Option | Price |
|---|---|
| Each gateway admits only its share of a burst | A firm with one connection is refused within its limit. Tried with two gateways: a lone burst got 2 of its 5 orders, and regular bursts 450 in 18 s at 30/s. |
| An order waits for a grant from another node | A round trip for each limited order, behind which the session's cancels and other firms' orders must wait too. Not built. |
| Each gateway owns a share, and borrows the others' when it has none left | An order beyond the share waits as above. A paused gateway's share is lost, which refuses a firm within its limit, or is taken after a timeout, which admits it twice in a partition. Not built. |

No option escapes this. A gateway that decides without a message decides alike in a lone burst and in one of several, so it either refuses part of the first or admits all of the second.
A shard cannot decide instead, because the bursts may go to different shards. Waiting for a message makes a firm's orders depend on a node that may be down.
