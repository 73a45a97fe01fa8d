# Only the owner knows whether files are a compaction

## The problem

February's fees had the same customers and amounts as January's two files, and were left out as their compaction: a sum of 20,000 for 40,000.
Before the guess, real compactions counted twice. Both leave the same bytes, so every rule is wrong for somebody.

## Options

| Option | Verdict |
| --- | --- |
| Count every file | Sums double during each compaction, in silence. It is now `--overlaps append`. |
| Refuse, and keep no history | Once the first input is deleted, the others no longer add up to the output, and would count twice. The refusal must last until the last is gone, also through renames and merges of merges. |
| **Refuse while the ledger leaves any file out** | Built. A submit waits 2 s first. |

We meant to delete the ledger and the cover with the guess. But they are what says whether an overlap has ended, so the refusal needs them. That leaves nothing which only
served the guess, and an owner whose compactor keeps its inputs for an hour can say `--overlaps compaction` at no cost in code.

## What stands in the way

The refusal is of the whole table, and not just of the queries that need those files. [Compactions that are not recognised](bugs/tables-unrecognised-compactions.md) still count twice: a copy of one
file, or an output with changed values, is also what many ordinary appends look like.
