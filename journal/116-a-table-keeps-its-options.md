# 116. A table keeps its options

Our own messages advised running `table add` again, and that forgot every option. A column declared as text became a number, so that `1E3` and `1000` were one
value, and a sample of 1/16 by shipment was rebuilt as a plain 1/9. This entry was written by the change's reviewer.

| Option | Trouble |
| --- | --- |
| Warn when options are dropped | The answers are still wrong. |
| Refuse an add whose options differ | Changing one option means repeating all, and scripts that add a table each night would fail. |
| A new command that only refreshes | `table add` stays a trap. |
| **Keep what is left out, if the name and the path are the same** | An option needs a way to be taken back: `--reset`. |

Another path is another table, and starts from the defaults. The definition is kept in the catalog's entry as well as in the index, because adding a table again
is also the remedy for a lost index.

`--sample off` drops a kept `--sample-by`, and `--sample-by` overrules a kept `--sample off`, since the two cannot go together. `--skip-bad-records` is a plain
flag, so only `--reset` turns it off.
