# 87. Estimates while a sample lacks some files

## The problem

Since [entry 86](86-segments-of-a-sample.md), a sample may cover only part of what a query reads: during an extension, and
nearly always for a live stream. The missing files are the newest, so they are the likeliest to differ from the rest. An
estimate that scaled the sample up over them would be confidently wrong about exactly what an analyst is looking for.

## Options

| Option | Why it was or was not taken |
| --- | --- |
| Do without the sample | Honest, and the fallback. But a live stream would never use its sample. |
| Sample the missing files by block, and add the two strata's variances | A few dozen blocks give no honest variance, and a second estimator would run inside the first. Not built. |
| Read the missing files first and whole | Taken. They add no variance, so no assumption about them can be wrong. |

The missing blocks become the start of the sample's lowest level, beside the extreme rows, and are recorded as read whole
just as those are. No level is whole without them, so no interval is given before they are in. The estimator needed no change.

The price is that the first interval waits for them. So a query takes this way only if, after its filter has skipped what it can, the
missing blocks weigh no more than the part of the sample that it needs. Otherwise it samples everything by block, as a
query about today alone does. That limit is a judgement, and was not measured: on a well mixed table, blocks would be usable
sooner than a missing ninth can be read, and on a sorted one far later. A sample by key is not used while it lacks a needed
file, since that file may hold more rows of its keys.

That limit alone kept a young stream from its sample: in a fault test on a busy machine, none of six queries used it. So up
to a million missing rows, which take milliseconds, are now read first whatever the sample's size.

Such an estimate says `"basis": "blocks"`, as the contract requires when the sample does not cover all that the query reads. A query
whose filter rules the missing files out says `"rows"`.

## The check

`test_changing_samples.py` appends 5% more rows whose values are a thousand times larger, half of them in a group that is new,
and keeps the extension from succeeding. Over four samples, the first answer with intervals has one for every cell, the new group's count is
exact, and no interval misses by twice its half-width. That is a check against gross error, not the honesty gate.
