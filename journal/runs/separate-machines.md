# The reworked order path on separate machines

## Questions

The order path was redesigned after the [last runs](../decisions/performance/shared-links.md) on separate machines. One machine cannot answer these
questions: its nodes share a disk and 32 cores, use no shared links, and keep their unsynced writes when they are killed.

| Question | Smallest cluster that answers it |
|---|---|
| What is the p99 of `normal` with default settings, against a skeleton of the order path on the same machines? | 11 machines |
| Does `open` at 3M/s over 40,000 connections survive the power loss of a zone, with every answer verified? | About 40 machines |
| Does the highest held rate of `open` double when the machines do, up to 10M/s? | The same in parts, and twice as many for the last step |
| Where does the time of a full-size burst go? | The runs above |
