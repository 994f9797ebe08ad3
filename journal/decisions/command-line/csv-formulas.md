# Formulas, unknown columns and bulk exports in CSV

## Formulas

An independent check gave an order the ID `=HYPERLINK(...)` and found it unchanged in `--format csv`
and in the default statement export. [The earlier decision](../deployment/local-cluster.md#csv-and-spreadsheets) kept
`csv` exact and offered `spreadsheet` beside it. Its wrong guess was that the reader chooses the format.
The person who opens a file is seldom the one who exported it, and a firm writes the IDs.

| Option | Result |
|---|---|
| Use `spreadsheet` escaping everywhere | Every numeric ID gets an apostrophe, which breaks each program that joins `replay` output to its input |
| Refuse such IDs | They are valid in FIX, and stored history already has them |
| Write `="007"` | It is itself a formula |
| Escape only formulas in `csv`, and default exports to `spreadsheet` | Chosen. Ordinary IDs keep their bytes in pipelines, and `007` survives in files that people open. |

The earlier objection was that every escaped form is another valid ID. Escaping `'=1` to `''=1` as well
removes it: the mapping is reversible, and `OutputFormatTest` checks the round trip. `-5` stays, since a
spreadsheet reads it as a number. The old `spreadsheet` format marked all text that starts with a digit,
which as a default would have altered every numeric ID and most digests in `control.csv`. It now leaves
integers of up to 11 digits, and `control.csv` is plain `csv`. No spreadsheet was run. The HTTP API
writes no CSV.

The cluster's own instrument file goes through the same writer, so the symbol `@ES` would have come back
as `'@ES`. Unescaping all input would change an order's ID `'=1`, and such a symbol in a stored cluster.
So the file gets a column `escaped` when a symbol needs it, and all other input is exact.

## Unknown columns

`replay` warned about a `stop_price` column and sent the row as a plain order. A list of dangerous names
cannot be complete, so any value in an unknown column is refused in the one CSV reader, and the message
has the `--ignore-column` argument to paste. Empty columns and an unnamed first column of row numbers
pass. The same rule catches a misspelt optional column, such as `client_address` in a host list. A
cluster's stored instrument file still ignores extra columns, so that every stored cluster starts.

Of 122 generated variants of an order file and an instrument file, none was misread. The only ordinary
form that is refused is the added column `Remarks`, which is the price of this rule.

## Exporting every firm

One firm's export took 0.8 s and scanned the whole day, so 40,000 would take 9 hours. Three designs
scan once, and only the last was built:

- One file with a `firm` column cannot be handed to a firm.
- Appending to each firm's file during the scan needs 40,000 descriptors, or as many opens for each flush.
- Grouping the fills in one temporary file, with a chunk for each firm in each 64 MiB, lets the code of
  the single export write and reconcile each firm.

One run exported 36,302 firms with 593,000 fills in 19 s, at a load average of 54 on 32 cores. The kernel
took 45 of its 66 CPU seconds; each firm has three files and seven syncs.
