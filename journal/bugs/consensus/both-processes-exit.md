# Two processes of one node can both exit

**Open.** In [six trials](../../runs/break-boots-and-upgrade.md) with a copy of a node at its own address, both processes exited once,
and both still ran after 40 s twice. No order was lost. `DuplicateProcessTest` reproduces the two exits with two groups, as an expected failure.

**Cause of the two exits.** The copy exited in `BootRegistry.recordEcho`, and the original 59 ms later in `BootRegistry.mergeVector`.
The first is the rule for an unannounced boot whose ID the announced boot has echoed. The second is the rule for a boot that sees a higher announced ID.
So the copy was still unannounced in one group, and had evidently announced its boot in another. Each group decides by itself, but an exit ends the whole process,
and an announcement outlives its process.

The first guess was that groups order the two IDs differently. They can, because each draws its own number and nonce, but these exits do not need it:
the echo rule ends a higher boot too. So one nonce for each process would not be enough.

**Not traced.** The two trials in which both kept running, and the round in which the kept process exited after the other had been killed.
An announcement of the killed process that arrived late would explain the latter.

**Proposed design, not built or modelled.** Separate fencing from the exit.

- A superseded replica stops voting and acknowledging, and repeats its handshake under a new ID. To its group that is a restart, which the safety argument covers.
- The process exits only on proof that another one is alive, such as the echo of a fresh nonce, and only if that one ranks higher in one order of processes
  that all groups share. The highest process then never exits, and a dead one ends nobody.

The open question is liveness: the two outbid each other until the proof arrives, and it must arrive although they contend for their peers' connections.

## The timeouts of `SuccessorTest`

That test twice timed out on a saturated machine while it waited for the copy to be superseded, and its logs were not kept. **It was not reproduced:** 4 runs on two saturated CPUs passed, and in 53
repeats of the contention alone the copy was superseded every time, and the successor kept running. So the test does not seem to show the bug above: its copy reaches one peer, and never announces a boot.

Reading found a race in the test. It started the successor once the peer's last event was `peer_connected`. The peer logs such events once a second and asynchronously, and the stopped process had only just connected. So
its event could appear after the test had accepted an older `peer_lost`. Both processes then start together, and the copy can exit at its check with another message. The test now also waits until the copy has passed that check.
