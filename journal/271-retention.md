# Retention drops whole parts, by when they were stored

**The problem.** At 200,000 records a second a stream's table grows by about 265 GB a day, for ever.

| Which time | |
| --- | --- |
| Event time | A load of last year's records would be deleted as it arrived, and one record dated 2099 would keep its file for ever. Rejected lines have none. |
| **The time of the commit** | Every record is kept for the whole retention, whatever it says of itself. |

| How | |
| --- | --- |
| Rewrite files without their old rows | Exact, but it reads the table once more, and changes blocks that samples and caches know. |
| Marks of (time, row) in the manifest, thinned with age, and indexes that are split at expiry | Prompt even for old streams, but about 1.5 KB more in a manifest that is written every 2 s, and a second kind of index. |
| **Drop whole parts, and merge none that would span over an eighth of the retention** | Two timestamps a part. The price: a part that was merged before the retention was set waits for its newest row. |

A test of the policy stores a part every 2 s for a week, at retentions of a minute to five days and parts of 1 KB to 40 MB. No row goes early, none stays over 9/8 of the retention,
and the manifest stays under 120 parts.

A gap takes the place of what has expired, as it does for an accepted loss, so that decisions keep their row numbers.

**Queries.** A continuous query rebuilds its open windows from the table, so a week's window over a day's retention would have failed at the first fault. The first idea was to use the floor
that already guards decisions. That floor waits an hour for idempotency keys, and moves by pages, so retention got a floor of its own under the same key and the same pins.

**Files.** A job's pin named only small files, since full ones were never deleted. It now names indexes too, and an expired part stays while any of its files is in a pinned one. Expired indexes
themselves are kept, because an ended job's version must still load. By the size of an index, that leaves roughly 10 to 20 MB a day at full rate; it was not measured.

**The sample** drops rows of files that are gone when it is read, but kept its copies until the next build, and a quiet stream has none. Asking for a build whenever a segment is mostly gone would
start one after every merge of small files. So such a segment counts as 50,000 rows of backlog, which is due in ten minutes.

**A recovery** restored the decisions' floor, but not the retention's, so a query from `--since start` then failed on the gap. A second reader found it. The floor is now derived from the checkpoint's first gap.
