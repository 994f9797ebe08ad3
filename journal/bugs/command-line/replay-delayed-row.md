# `replay` applied a row that it had reported as not executed

An independent test of the clients (a model) cut a gateway off while it held rows A, B and C of one shard. At the next gateway A stayed undecided, B was
accepted, and C, of A's instrument, got A's reason. When the partition ended, C's first copy executed.

**Cause.** A copy requires only its direct predecessor, and B's decision satisfied it. The client also reported A's reason for a row with an unanswered attempt.

**Fix.** Before strict order continues behind an undecided request, it waits for the attempts in flight. If any attempt has stayed unanswered, it moves the
remaining requests to sequences beyond all earlier ones, so their first decision makes every old copy out of order. A request with an unanswered attempt
that the client gives up gets `timeout`.

**Test.** `RequestDeliveryTest.shouldNotApplyADelayedAttemptBehindAnUndecidedRequestInStrictOrder`.

**Cost.** One round trip behind each undecided row.
