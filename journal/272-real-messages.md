# Real messages: numbers as times, nested JSON, and Avro by way of JSON

**The problem.** The commonest events were all rejected: times in milliseconds, nested objects, and anything from a schema registry's serialisers.

**Numbers as times** need `--epoch`. Guessing the unit from the size is right for present dates, but takes a millisecond of 1970 for a second of 2020, and nobody would notice. The rejection now names the
option, and `stream alter` takes it, so that forgetting it does not cost the stream.

**Nested JSON** uses the builders that tables have. Those fail a record whose object has a key that the struct lacks, which in a stream would turn a producer's new field into an outage. There, the struct takes
what it knows and the whole object also goes to `_unknown_keys`. Three bytes, `{},`, make a null for each member, so lists are counted by their cells, in a batch and in a chunk.

**The five bytes before JSON** are stripped with no option, since no JSON starts with a zero. But chunks that format 4 decided had rejected such messages, and must replay alike. So stripping depends on the
revision, and new streams start at 1.

## Avro

| Option | |
| --- | --- |
| `arrow-avro` with a reader's schema made from the columns | The fastest. But Avro's resolution is stricter than our casts (no text to a timestamp), drops unknown fields silently, and fails a whole batch. |
| Decode by the writer's schema, then cast each column | A second set of rules for types, unknown keys and rejections. |
| **Decode by the writer's schema, write JSON, parse that** | One set of rules. It costs a second pass: see below. |

One node drained a million records of six columns from one partition into its table, three times in turn, on a machine that was three times oversubscribed. The new build's node crate was not fully
optimised, so only its two formats compare closely.

| Records for each CPU-second of the node | | | |
| --- | --- | --- | --- |
| JSON, before this change | 448,000 | 433,000 | 474,000 |
| JSON | 415,000 | 448,000 | 394,000 |
| Avro | 422,000 | 373,000 | 369,000 |

The second pass had been expected to halve the rate. It costs about a tenth, so decoding straight into the columns was not built.

Messages are decoded 1,024 at a time, grouped by schema, as unframed datums: the framed decoder would join a truncated message to the next. A decoder cannot roll back, so a bad batch is halved
until its bad messages stand alone. Arrow's JSON writer has no unions and writes NaN as null, so both have an encoder of ours.

**An id that the registry does not know** must be rejected, or one stray message stops the partition. But the id may be registered later, and a replay would then accept the message. Remembering the verdict
for good would reject every later message of that schema. So the decision lists the ids that were unknown, for that chunk alone. Only the registry's own code 40403 counts as unknown: a bare 404 is a wrong address.

The registry's address is a setting of the nodes, and not of the stream. A definition is shown to every analyst, and would have held the password.

## What a second reader found

- A batch of numbers that had been rejected, and was sent again under its key after `stream alter --epoch`, was answered `accepted` and left out as a repeat. The unit is now part of a body's hash, so it
  gets 409. Hashing the rejected lines instead would have refused honest resends across an upgrade or a new column, and hashing the unit always would have refused batches whose times are text.
- Arrow reads a `uuid` as 16 bytes, so it reached its column without hyphens, and joined nothing. The logical type is now struck from the schema. A map's null values were dropped with their keys, and are kept.
- Of 3,000 messages with random bytes changed, and huge lengths put in, each was accepted or rejected, and none stopped the partition.
