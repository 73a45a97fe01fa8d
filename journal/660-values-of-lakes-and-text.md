# The values of lakes and text files

Testers found exact answers with wrong values: [NULL partitions](bugs/lakes-partition-field-is-found-by-name.md),
[an abandoned log](bugs/lakes-abandoned-delta-log-wins.md), and [dates that one slip had moved](bugs/tables-one-value-overrules-a-column.md).
The options below were weighed by reading. Only the chosen ones were built, and none was timed.

## Manifests

| Option | Verdict |
| --- | --- |
| Respell the spec's names as writers do, and keep the `iceberg` crate's parser | Still matches by name, and keeps the checks that refuse sound tables |
| Decode with the Avro library as it is | It refuses `région` as a name, and misreads a UUID's 16 bytes |
| Give that library an equivalent schema: partition fields named by position, and no logical types | Chosen. Avro's bytes depend on neither, and the table's schema gives the meaning. |

## Two logs

Taking the newer log is wrong for a mirror, which is written after its source. Refusing every such root would refuse mirrors that
are in step. So both are read, and their files and deleted rows must agree. A mirror that lags and an abandoned log have the same bytes, so both are refused,
unless Delta's own configuration declares the mirror.

## An option that a column contradicts

An option is for the whole table. Forcing it on every column would turn a column of coordinates such as `59.3293` into bad records under
`--decimal-comma`, and fail every query. Instead both conventions stay open, and only a value on which they differ is refused.

A local time among instants could be read in the query's zone, as DuckDB does. But a sample stores decoded values, and serves queries in
every zone. At first it was refused in every zone, which [broke queries in UTC](bugs/tables-mixed-times-refused-in-utc.md). Now the index records a mixture that the survey
sees, and planning refuses it in other zones, as for Parquet. Decoding refuses any that the survey missed.

## After the upgrade

An unchanged source causes no new index. So an index records its `READING_RULES`, and an older one is outdated if its kind of table depends on them.
The edition is also in the digest of such a table's samples, and in the fingerprints of Iceberg's files, by which caches know them. Raising `STATISTICS_RULES`
instead would have indexed every folder of Parquet again, and kept the wrong samples.
