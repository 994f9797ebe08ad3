# Changing credentials and certificates without a restart

## Problem

A gateway read a file of credentials once, at its start. Revoking a stolen token meant editing that file on
every gateway's machine and restarting each. A gateway that was missed, or was down at the time, kept
accepting the token, and nothing showed it.

## Options

| Option | Gateway that was down | Outcome |
|---|---|---|
| Gateways watch the file | Accepts the token, unless somebody copies the file | Not built |
| The command pushes to each gateway | The same | Not built |
| A list that only grows, merged between a majority of the ledger's machines | Correct, unless a disk is lost | Built first, and last present in `c3fac1b` |
| Entries in the ledger's Raft log | Correct | Chosen |

The merged list looked sufficient, because no state machine reads a credential and merging is commutative.
It also worked without a ledger leader. But quorums intersect only while disks keep their data. If a
revocation had reached three of five machines and one of them came back from an older copy, a starting gateway
could read a majority that had never heard of it. The replication layer already solves that for Raft, by
keeping such a replica out of every quorum until it has caught up. The list would have needed its own copy of
that logic, and it ran on blocking threads and real files, where the simulator could not reach it.

The log costs availability: `credential`, `revoke` and a gateway's first logon need a ledger leader. The kill
switch does not, so an operator can still stop a firm during a ledger outage.

## Decisions within it

- **A change names the token's hash.** With the name alone, a revocation that waited in a paused node could
  end the credential that was issued next under that name. A revoked hash stays in the table for the same reason.
- **The first leader issues the initial credentials.** `operator` and `dashboard` must exist before the cluster
  does. As the state machine's initial value, they would let an edited file make one replica diverge.
- **A starting gateway fails closed,** and reads only from a confirmed leader. A follower can be behind.
- **A running gateway does not fail closed.** A lease would end every session during a ledger outage,
  exactly when firms must cancel. So a gateway that is cut off keeps a revoked token. `revoke` names it.
- **The command tells gateways only to read.** It sends no credentials, so the log is the one source.
- **A reader gets only new changes, but all of them after an election.** A forced recovery can shorten the
  sequence, and comparing terms detects that without a digest. 40,000 credentials are about 2 MB.
- **Renewal keeps the key.** A new key means two files that must change together, and a private key
  in transit. It would gain nothing, since the old certificate stays valid either way.
