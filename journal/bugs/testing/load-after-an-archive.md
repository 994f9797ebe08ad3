# `load` failed once a day was archived

Found by a review of the documented exceptions (a model). A run that spanned `day archive` reported `unknown_order` as a
violation. Since requests without a day are checked against the archived IDs, so did every later run with random IDs.

**Cause.** The generator named no trading day, and took every order that it had ever sent for one that the venue knows.

**Fix.** Every attempt names the day on which its request was generated. `unknown_order` is a violation unless the order
belongs to an earlier day, and so is `trading_day_archived` unless it answers a retry from an earlier day that already
has its result. After either answer, `load` asks the venue whether that day is archived.

**Tests.** `LoadAfterArchiveTest` and `IssueDaysTest`.

**Cost.** One query after each epoch that had such an answer.
