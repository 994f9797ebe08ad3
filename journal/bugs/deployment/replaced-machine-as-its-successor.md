# A replaced machine restarted as its own successor

Found by an independent test of the operator's tools (a model). After `replace --listen-address 0.0.0.0:7000`, the old host
returned, `status` ran there, and its service started the node. Both processes were admitted, an order was accepted by a
quorum that did not exist, and it was lost.

**Cause.** A process took its incarnation from `cluster.toml`. Since directories fetch the replacements that they missed,
the old host's file got the successor's. The exception for a local address did not cover a wildcard, a second node in
the same directory, or a copied file.

**Fix.** `nodes/NAME/incarnation` records under which incarnation the node has run there. Under another one it starts only
if the machine has the successor's advertised address. See also
[successors confirmed by their peers](successor-confirmed-by-peers.md).

**Test.** `ReplacementTest.shouldNotStartAReplacedMachineAsItsSuccessor`.

**Cost.** A successor behind address translation that keeps its predecessor's `nodes/` must delete that file, which the error says.

**Rejected.** A node could dial its own advertised address and expect itself, but many translated networks do not route that.
