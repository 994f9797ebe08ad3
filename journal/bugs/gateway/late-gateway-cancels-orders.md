# A gateway that reached a restarted leader late lost its clients' orders

- **Found by** reading (a model), and shown in the simulator.
- **Symptom.** The matching nodes restarted, and one gateway could not connect to them for 8 s. Its client stayed alive, and lost its orders.
- **Cause.** The leader gave all gateways 3 s from the first link. It could not tell a late gateway from a dead one.

**Fix.** The other gateways can tell. Twice a second, a gateway loop that lacks a link to a node sends them its sessions and those that it has just refused, and they pass that on (`PresenceForwarder`).
The node treats each as [dismissed](dismissed-sessions.md), so a period starts 3 s after the last report. It accepts such reports only for a gateway loop that has yet to connect, since its start or since it closed a working link.
Once a link has fallen silent, the manual promises the cancellation, and a report changes nothing.

| Other option | Why not |
|---|---|
| Wait for every gateway | One dead gateway would keep all dead clients' orders |
| Wait for every gateway that another hears | The clients of all other gateways would wait too |
| Always accept the reports | A firm behind a partition could neither cancel its orders nor rely on their cancellation |

**A restarted gateway** at first counted as connected, because the node knew its earlier process. So the clients that it refused until it had a link lost their orders. An independent test of the clients (a model) found that by reading.
Reports and links now carry the loop's start time. `shouldKeepTheOrdersOfASessionThatARestartedGatewayRefusesUntilItConnects` fails without it.

**What no design can fix.** A gateway that reaches neither the leader nor a gateway that does sends no information, and so equals a dead one.

**Tests.** In `GracePeriodScenarioTest`: `shouldKeepTheOrdersOfALiveSessionWhoseGatewayConnectsOver3SecondsAfterAnother` and `shouldCancelTheOrdersOfAClientThatDiesBeforeItsGatewayConnects`, which fail without the fix,
and `shouldCancelTheOrdersBehindAPartitionThatOtherGatewaysBridge`.

**Cost.** A client that dies before its gateway has connected keeps its orders up to 4 s longer. While a matching node is down, each gateway sends each other 16 bytes a second for each cancel-on-disconnect session.
