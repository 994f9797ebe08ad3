# Turns to write on separate machines

## Questions

In the [last runs](separate-machines.md#where-the-time-goes), 89 ms of a median of 134 were the connections' turns to write, whose length was never varied.
One machine cannot answer these questions, because loopback has no packet limit and no machine is slower than another.

| Question | Smallest cluster that answers it |
|---|---|
| How do latency, packets and the loaded round trip depend on the length of a round, and on who goes first? | A quarter: 10,000 connections at 750,000/s on 18 machines |
| Does an adaptive rule find a good round there, and do sessions leave a slow gateway? | The same |
| At 3M/s over 40,000 connections, how far are the old and the new build from the skeleton? | 57 machines |
| Does a zone's power loss at 3M/s refuse anything, or delay a settlement by over 10 s? | The same |
