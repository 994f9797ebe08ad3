# A FIX Logon needs the shard that stores its session

A review of the journal (a model) found that a firm cannot log on, and so cannot trade on any shard, while that one has
no leader. This is still open. A new session no longer needs the other shards, if its gateway has reached them before.

**Cause.** A takeover is a compare-and-set of one checkpoint, and a credential's checkpoints are on one shard.

**Options, of which none was built.**

- A Logon without the state cannot know the sequence numbers, the confirmed reports or the refused cancels.
- A Logon that resets the numbers and names its report start needs none of those. But the checkpoint is also the only witness
  of a takeover, so an earlier connection on another gateway would trade beside it unnoticed until the shard returns. And if it
  ends before its first save, the next Logon continues the new numbers against the old state, whose inbound number and
  refusals belong to other messages.
- Copies on three shards need a consensus round with a promise phase, and triple the saves. They do not help a venue
  with two shards, and two failed nodes often stop two neighboring shards.
- The ledger would be independent of every shard. It would take up to ten saves a second from each session into its
  log, and would have to ask the shard about each session that it does not know, which may be from an earlier release.

**Tests.** `FixShardOutageTest`, with an expected failure.
