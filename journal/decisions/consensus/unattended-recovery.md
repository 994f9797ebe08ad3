# Recovery while a replica is down

## Problem

Of three replicas, A is down and B restarts. B's disk may be an old copy, and C may have missed what
A and B committed. So the group waits for A, for an empty replacement of A, or for `trust`. After
10 s the whole venue is busy. Is there an automatic way out that risks nothing?

Two were modelled, in `testing/models/proposals/`. Neither was built. This prints the counterexamples:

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

## Decision

The group waits. An empty replacement of A already ends the wait without any assertion, so
automation belongs in whatever starts nodes. Option 2 is the one to revisit if that is too slow.
