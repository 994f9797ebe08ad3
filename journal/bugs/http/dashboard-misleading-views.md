# Nine misleading views of the dashboard

**Found by** an independent test in a browser (a model). `dashboard.test.js` has a case for each. The cost is two more requests a second from a firm's page, and a read of the ledger in `rivanne dashboard`.

| Symptom | Cause | Fix |
|---|---|---|
| A position did not equal the sum of "All fills" | The page ignored the API's splits | A row for each split. It has no time, so it sorts after the fills of its epoch. |
| A busted purchase showed as 25 | The API repeats the fill's quantity | -25, as in a statement |
| An order's limit looked like its price, and its bust was missing | An order knows neither | The column is "Limit", and the firm's fills and busts of that instrument follow |
| `dashboard` printed a revoked token | It read only a file | It asks the ledger, unless that is down |
| Tables lost their sideways position and the focus | Each poll replaced the scrolled element | `updateTable` keeps it |
| A firm saw "Connected" during an outage | Its page asked only the gateway | It also reads the instruments and the schedule |
| The filter "halted" found none while a shard was down | Unknown phases match no filter | The title counts them |
| Local times without a zone stood beside UTC | The browser's default | UTC, named |
| The last column was cut off at 1,280 px | Cells never wrapped | The lookup's cells wrap |
