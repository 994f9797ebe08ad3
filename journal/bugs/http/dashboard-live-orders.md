# The dashboard hid live orders

Found by an independent test of the dashboard (a model). Without the ledger, a firm's lookup showed only an error. A
result named neither its time nor its filter.

**Cause.** Every section waited for the statement.

**Fix.** Live orders load separately, and a caption names the firm, the filter and the time. The search for fills still
needs the ledger's epochs.

**Test.** "lists live orders without the ledger, with the filter and the time" in `dashboard.test.js`.

**Cost.** None.
