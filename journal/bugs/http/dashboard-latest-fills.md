# "Latest fills" omitted newer fills

Found by an independent test of the dashboard (a model). Of 400 fills, six omitted ones were newer than the oldest
shown.

**Cause.** Fills were sorted by epoch only. Shards also trade in different epochs at the same time.

**Fix.** Fills are selected by time, the search reads 101 more epochs once it has 100 fills, and the title states the
cut.

**Test.** "selects and orders the fills of several shards by time" in `fills.test.js`.

**Cost.** The lookup of a busy firm reads those further epochs. Not measured.
