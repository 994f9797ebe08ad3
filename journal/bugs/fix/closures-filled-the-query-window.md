# After a gateway's crash, the fence of many FIX sessions had their orders refused

- **Found by** an independent test of the clients (a model), on real processes. It was a regression of [the fence](replaced-connection-executed.md).
- **Symptom.** 100 sessions of one credential failed over, with 64 shards that answered in 50 ms. A quarter to a half of their orders got `busy` or `no_leader`, for about 20 s.
- **Cause.** Each Logon sends one closure for each shard, and the gateway routed them as queries of the credential: 16 in flight, and 4,096 waiting for at most 5 s. That is 400 round trips. A failed closure refuses the requests that wait for it.

**Fix.** Closures have their own queue for each shard (`ClosureRouter`). One request is in flight, and the next carries all that have arrived meanwhile, up to 4,096 streams. The leader admits it even if its queries are at their limit, and logs it as one entry.
The waiting closures are a shared limit of 524,288 for a loop, apart from that of the queries.

| Other option | Why not |
|---|---|
| A larger window for closures | The time still grows with the sessions, and a burst fills the leader's 1,024 pending queries |
| Requests do not wait, because the closure's notice precedes them | A notice can be evicted, and a lookup needs the closure applied |

**Tests.** In `StreamClosureTest`, `shouldConfirmClosuresOfManySessionsOverSlowLinks` and `shouldAnswerQueryWhileClosuresOfItsCredentialWait` fail without the fix.

**Cost.** A closure that arrives behind a request waits for up to one more round trip. At the limit, a loop holds about 25 MB of closures, by calculation.
