# Values as people write them

**Problem.** Outside cases showed the README's own query silently wrong on an ordinary export. `30/12/2026` was compared as text, one `NA`
or decimal comma made a maximum 9.5 and not 1250.75, and a JSON list's length counted characters. Inference knew only SQL's forms, and its
fallback, text, always succeeds.

**Design.** A value has a *reading* under each convention: three orders for a date, two decimal marks for a number. Each value rules out the
conventions that cannot read it, and the index stores what is left for each column, as a bit set. The decoder takes a value only if all
that are left give it one meaning. If none is left, the column is mixed, and each value must speak for itself.

| Question | Options | Chosen, and why |
| --- | --- | --- |
| `01/02/2026` in every row | Guess, as DuckDB does; text with a warning; refuse the table; fail the queries that read the column | The last. A warning beside a wrong answer is still a wrong answer, and a refusal blocks queries that never touch the column. The column is a `DATE` from the start, so a daily folder settles on the 13th with no change of type. Until then its sample cannot be built. |
| A new file contradicts old ones | Decide again from all files; decide for each file; count the earlier decision as evidence | The last. Deciding again turns an old `1.200` into 1200 when `9,5` arrives. Deciding by file leaves twelve daily files a month in doubt. A set that only shrinks can make an old value ambiguous, but never different. |
| `NA` | NULL everywhere, as in pandas; only by option, as in DuckDB; NULL except in text | The last: Namibia survives. |
| Declared columns | Survey them too; read only what one value or an option settles | The second, so that a declared table still costs no scan. My first design accepted `9,5` there, which would have read `1.200` in the same file as 1.2. |
| Encodings | Detect; one option | One option, and one call of `encoding_rs_io`. `encoding_rs` is locked at 0.8.35: 0.8.44 turns on features of `simdutf8`, which rebuilds Arrow and DataFusion. |
| Nested JSON | `arrow-json`; recursion in our column builder | Ours, which can roll back one bad record, and gives leaves the same rules as columns. Each level parses its text again, which the limit of eight levels bounds. |
| `,,,` | A record, as in DuckDB; left out | Left out, with a warning and `--keep-empty-rows`. I judged padding by spreadsheets far more common than rows of only NULLs, and did not measure that. |

**Variants.** One CSV sample was rewritten in 79 ways, as people and spreadsheets save files. Before, 37 gave the expected result and 16
another with no warning; after, 48 and 4. Three of those four only add or reorder columns, and the last is serial dates. That run showed `1.200` read
as 1.2 beside a column of `9,5`, so a column that shows no mark now takes the others'. My first version of that let it override a *mixed* column,
which turned an old 1.2 into 1200; the test of new files caught it.

**Stored tables.** An index of format 4 has no `Style`. It decodes as it did and keeps its sample's digests, for jobs that pinned it, and is
marked outdated, so its files are inspected again before the next answer. `predates_csv_options` stays for the same reason: `is_outdated`
now has other causes, and so no longer says which digest a sample has.
The new version is sampled again. Keeping the old sample where the columns' types are the same was rejected: a row of nothing but delimiters, or a
skipped record that can now be read, may be anywhere in a file, and only a full read would show that the rows are the same.

**Cost.** User CPU seconds to index 2 million clean rows of four columns and sum them, old and new in turn on a shared machine, with equal answers.
CSV: 1.11, 1.06 and 1.07 before; 1.27, 1.23 and 1.19 after. JSON: 2.36, 2.36 and 2.20; 2.52, 2.37 and 2.54. The new build was only lightly optimised
above `storage` and had other changes too, and I did not profile the difference.

**Left to do.**

- Amounts (`$9.50`, `9.5 kg`, `(8.25)`) stay text, with a warning. A spreadsheet's serial dates are numbers, and nothing can tell.
- One column has one notation in all files, and the options are for the whole table.
- `--schema` has no nested types, objects with many keys are text and not maps, and JSON may not span lines.
- Warnings come from the surveyed 256 MiB, so an empty row beyond it is left out without one.
- A refresh surveys old files again. Storing each file's `Evidence` would end that.
