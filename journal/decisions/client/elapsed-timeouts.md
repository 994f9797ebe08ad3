# Requests expire by elapsed time

**Problem.** While a listener was slow, the client compared deadlines with the time through which it had read its socket, so that an answer
in the backlog would not become `unknown`. [Four fixes](../../bugs/client/backlog-hides-silent-gateway.md) estimated that time from heartbeats and quiet ticks.
A connection that worked only toward the client still reported its timeout after 15 s instead of 3 s.

| Option | Verdict |
|---|---|
| A fifth estimate | A client cannot know whether an answer waits behind unread input, so some case stays late |
| Read the socket into memory without a limit | Exact, but a slow listener exhausts the heap |
| Elapsed time alone | Chosen |

`unknown` is never a wrong answer, and the same request again returns the result. It now also comes for an accepted order whose
listener is more than the timeouts behind, 16 s by default. Seven fields and two methods of `GatewayLink` are deleted.

**Tests.** `SlowListenerTest`.
