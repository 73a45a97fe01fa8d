# Old chunks are read from the table, not from the log

**The problem.** The log must stay bounded, yet a query may start a week back, or fall far behind. At 200,000 scans a second, a week
of log is terabytes, three times over. And the table must show a record within seconds, without becoming millions of tiny files.
The options were weighed by argument; only the chosen ones were built.

## Trimming

| Option | Verdict |
| --- | --- |
| Trim behind the table and every query's checkpoint | One stuck query fills the brokers' disks. With no query there is no past to start from. |
| Also keep a fixed span | The span is either too short to be useful, or holds the data twice. |
| Trim behind the table alone, and read older chunks from it | Chosen. |

Each partition's rows go into the table in order, and a decision counts the rows before it. So a chunk is a range of rows, and a
replay reads only the columns it wants and parses no JSON. What a query pins is only the decisions, some 100 bytes each.

## Files and indexes

A partition commits a file every 2 s. Eight of a size are merged, until one has 32 MiB. In a backlog a file gets 10 s to fill, so that
it is mostly written once. Full files are never rewritten: their *indexes* are merged, eight at a time. A unit test makes 200,000
commits of 2 KB to 20 MiB: the manifest stays under 60 entries, and no more than five times the bytes are rewritten.

Re-indexing the folder at each commit would grow with the table. So a version is a *recipe*, which names those indexes, and is made only
when a query asks for it. Each node still joins the indexes of each new version in memory, which does grow with the table. That has
not been measured on a large one.

## What I had wrong

The first recipe named its small files, and each node read their footers. But an ended job is loaded again whenever someone watches it,
long after those files have been merged away. A recipe now carries their index with it, and merged indexes are never deleted.
