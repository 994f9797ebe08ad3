# Recovery while a replica is down

## Problem

Of three replicas, A is down and B restarts. B's disk may be an old copy, and C may have missed what
A and B committed. So the group waits for A, for an empty replacement of A, or for `trust`. After
10 s the whole venue is busy. Is there an automatic way out that risks nothing?

Three were modelled, in `testing/models/proposals/`. None was built. This prints the counterexamples:

```sh
testing/models/check --full --trace proposals/
```

## Option 1: gateways and the ledger as witnesses

They know the highest position that was ever revealed to them. If B's log covers it, B trusts its
disk. The model's witnesses are ideal: all are reachable and none restarts.

| Variant | Verdict |
|---|---|
| As described | A revealed entry is lost. |
| With fencing: once asked, witnesses ignore earlier terms | One term has two leaders. |
| With fencing, and each winner registers its term with the witnesses | With 2 terms, revealed entries are safe (759,271 states). With 3, one is lost. |
| The same with 2 terms, protecting all committed entries | A committed entry is lost. |

The flaw is that a disk also holds votes, and **no witness sees a vote**. The three-term trace:

1. A campaigns in term 3. B votes for it, and the vote is delayed.
2. B restarts on a backup from term 1. Its log has all that was revealed, so it becomes trusted.
3. B and C elect B in term 2, commit an entry, and reveal it.
4. A, which was cut off and not dead, receives the vote and leads term 3 without that entry.

Witnesses could also compare each winner's log with what they have seen. That variant was not
modelled. It makes stateless gateways voters in every election, and it leaves the last row as it
is: two replicas commit an entry that no witness has seen yet, and the entry is then replaced.
`fills` and `audit` read from replicas directly, and a replica that has applied the entry has written
it to append-only history files.

## Option 2: a promise to exclude the missing replica

When B loses contact with A, it promises C to form no quorum with A until C releases it. C then takes
part in all that this boot of B decides, so B's next boot can recover from C alone. No witness is
needed, and a wrong suspicion of A is harmless to safety.

| Bounds, with 2 terms | Verdict |
|---|---|
| One restart of any replica on an old disk | Safe, 10,639,825 states |
| Two restarts of one follower, one candidate per term, no `trust` | Safe, 25,358,689 states |
| The same with a correct `trust` | A committed entry is lost. |

The trace:

1. B promises C, and restarts on its intact disk while C is cut off.
2. The operator trusts B, correctly. B and A commit an entry.
3. B restarts on an old disk. C still holds the promise and has seen no boot in between, so B
   recovers from C, and the two elect a leader without the entry.

So `trust` would also have to assert that no unreachable replica holds a promise. There is a cost in
availability too, by reasoning and not from the model: if A was only cut off and C fails before it
releases B, two trusted replicas must wait where today they continue. Nor does the promise help when
A and B fail together.

## Option 3: the leader removes the dead voter

A membership change needs no new rule, and `trust` cannot undo it as it could a promise. With two voters, every quorum has both, so either recovers from the other.
`membership.pml` with `MIN_VOTERS=2` shows that this is safe, and `demotion.pml` shows when the group serves:

| Faults | Today | With the removal |
|---|---|---|
| A stays down, and B reboots after the removal | Waits | Serves |
| A stays down, and B reboots before it | Waits | Waits |
| A stops or is cut off, B fails after the removal, and A returns | Serves | Waits, and `trust` cannot help |

`RestartBesideDeadReplicaTest` shows the first and the last row on the real code. So the removal is no net gain:

- It breaks the promise that a connected majority of intact replicas makes progress, for faults that need no reboot, such as a partition that moves from one node to another. If B is gone for good, only `recover` helps, which closes the venue.
- It does not end the wait that it is meant for. A power failure that kills one machine and reboots another leaves no time for a removal, and neither does the expected-to-fail test.
  There, no rule can help: B and C see the same as if A and B had committed in a term that C never heard of, and B's disk had then been rolled back.
- `drain` of the dead node already gives the first row, with a third copy and without the last row.

Not modelled: a stopping node hands its sync record to its peers, so that a *planned* reboot resumes. It would have to delete its own record, or a backup taken while it was stopped could be accepted after a later run.
A plain restart would then need the peer that holds the record.

## Decision

The group waits. An empty replacement of A already ends the wait without any assertion, so
automation belongs in whatever starts nodes. Option 3 is the one to revisit if that is too slow.
