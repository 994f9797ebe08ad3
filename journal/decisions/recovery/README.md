# Decisions: backup, restore and forced recovery

- [Online backup](backup.md)
- [Closing the venue and changing the history after a restore](history-changes.md)
- [Replacing a node, and recovering from a lost majority](replacement-and-lost-majority.md)
