# The dashboard did not mention archived days

Found by an independent test of the dashboard (a model). An order of an archived day got a bare "None found", and rows
had no trading day.

**Cause.** The lookup dropped `archived_through_day` and `trading_day`.

**Fix.** It shows both.

**Test.** "names an order's trading day, and the archived days" in `dashboard.test.js`.

**Cost.** None.
