# Three leads about the majority of seal reports

All three came from reading `SealQuorum`. Each has a test in `SettlementFaultTest`.

## An outdated list of voters: real

**Symptom.** A shard grows from one replica to three while the cuts to its first replica are lost. That replica diverges, the ledger
takes its report alone, and the ledger's leader then stops with `shard 0 has two histories`.

**Cause.** A replica named its voters only in its answer to a cut, and its seals in another message. Relayed cuts kept the seals coming,
and they counted under the list from before the growth.

**Rule.** Each seal report carries the voters, so no seal counts under a membership that is older than the seal.

**Wrong guess.** An old disk does not trigger it. What such a replica has applied was committed under the list that it knows, and it
applies nothing further without receiving the later memberships first. Taking the voters from the ledger's topology was not tried again:
the topology names the target of a move, and not its voters.

## A vote that is dropped after one missing epoch: cannot happen

A vote is a contiguous range that starts at its replica's settled epoch. That is at most the ledger's, also after a snapshot, and a new
ledger leader has applied all earlier terms before it collects. So a vote can only lack the end of the range. The test changes the ledger's
leader while the only follower installs a snapshot, and passed without a change.

## One replica dead and one slow: real

**Symptom.** The follower acknowledges entries at once, and applies a fifth of the offered rate. Its 16 MiB of backlog are 51 s of work,
settlement needs its reports, and every shard of the venue becomes `busy`.

| Option | Verdict |
|---|---|
| Credit from every follower | [Removed earlier](../../decisions/consensus/lagging-followers.md): a minority must not slow a shard |
| Limit the age of the majority's backlog | Not built. At a tenth of the rate, 1 s of entries is 9 s of work, and a limit low enough for that would stop trading during each restart's replay. |
| Refuse orders on that shard | Not built. It refuses what a delay could serve. |
| The follower drops entries beyond a rate-based limit | Not built. The leader would send up to 8 MiB again for each drop. |
| **The follower reports that its backlog exceeds 3 s at its rate of the last 500 ms, and the leader delays requests while every majority needs such a voter** | Chosen. A replay is fast, so it does not count. |

In the simulated test, the other shard's window now stays open for 30 s, and the slow shard serves over 90% of its follower's rate. With three
live replicas the leader keeps its full rate. It was not measured on real processes.
