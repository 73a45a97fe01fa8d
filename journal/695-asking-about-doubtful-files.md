# 695. Asking about doubtful files

Testers got exact answers that rested on a guess, with at most a warning: 60 for a sum of 30, `$9.50` above `$10.25`, a commit that never happened.
The rule now is to refuse where the bytes give a positive sign of doubt, and to name the option that settles it. To refuse wherever proof is lacking
would refuse every CSV file of words.

## Iceberg's roots

Nothing in a folder shows whether a catalog accepted `00007-UUID.metadata.json`. So such a root needs `--newest-metadata`. Stored tables get the option
as they are decoded. A migration would have had to rewrite the definition in each index as well as in the catalog.

## Ordering

| Option | Why not |
| --- | --- |
| Read `$9.50` as a number | It loses the unit, and a column may mix units. |
| Refuse the table | Most queries never order that column. |
| Check the optimised plan | By then a cast of text to text is gone, so the user could not settle it. |
| Check the plan as it is bound | Chosen. Each ordered value is traced to its table. |

Values that all have their digits in the same places sort rightly, so they are not refused. That also keeps codes of one width sorting. The first version took
MySQL's `0000-00-00` for such a value. The trace ends at a function that changes the text, such as `replace`.

A column that a partial survey saw no value of is treated alike. Failing at the first number that a scan meets would also have failed the sample's build.

## First lines

`depot,2025,2026` and `York,10,20` have fields of the same kinds. Only looks tell them apart: a label in another style than those below it, a usual name, or
numbers that count up. Looks never decide, since they can be wrong. They only turn a guess into a question. `Ann,Leeds` above `Bob,York` has no such sign,
and is still a header, with a warning.

## Last lines

A line of delimiters is a database's row of NULLs, or a spreadsheet's empty row. The bytes are the same. Padding comes at the end, so only there is it left
out, and never from a job's output. Refusing it would refuse much of what Excel saves.

The survey was the wrong place to look for totals: it skips blocks, and does not run under `--schema`. Each file's end is now read. The footer's place is stored
with its block, because offsets in a decoded file are not those of its bytes.

Of 72 variants of a small CSV file, two gave another result with no warning: spaces around one value, and a row of units below the header. Both are also
valid data. None of 28 variants of a JSON file did.

## Files that may be open

Without a lease, a paused writer and a finished one leave the same bytes. A missing last line break is a sign, but many finished files lack one, so it
only delays a file, by the ten minutes that a Parquet file gets for its footer.

## Hard links

No name of a file is more its own than another, and people link files both to mark the latest and in place of copying. Only time tells them apart, so a name
that a file gains later is left out. Those that are there when the table is added all count.

## Bounds

[108](108-wrong-parquet-bounds.md) chose to list the wrong writers. Now the right ones are listed. Checking decoded blocks against their bounds was not built:
a block that is wrongly skipped is never decoded, so that check could not have mended the first of the two wrong answers.

## Lengths of time

Parquet's `INTERVAL` has only milliseconds, and no sign. So a duration is refused, as an interval already was.
