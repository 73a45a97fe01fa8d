# Stored records name their format

## The problem

Records are postcard, which names no fields. One number, `FORMAT`, was meant to rise with any change of shape. It stayed 4 while a release
appended fields to six kinds of record, so format 4 has two layouts: that of 96875c7, and that of 0d75ffb4. Readers told them apart by trying
to decode a field, and took any error for its absence. For a plan, that meant a digest of 0, which turns off the check that every node derived
the same logical plan.

Appending also works only at a record's very end. The next changes were all deep inside: a field of a `Head`, which is also in a stream's
checkpoint; of a `TableDefinition`, which is first in an index; of a `Scan`, in the middle of a plan. Five people needed such changes on one
day, and four of them in the same record, a table's index.

## The options

Only the last was built.

| Option | One new nested field costs | Why not |
| --- | --- | --- |
| A format that names its fields (CBOR, MessagePack, JSON) | `#[serde(default)]`, from now on | Format 4 must still be read, which takes a frozen copy of every stored type. Heads are rewritten five times a second, and would carry their fields' names. |
| An enum of versions for each record, as Quickwit has | A copy of each type between the record and the field, and a conversion for each | A `Head` is in two records, and a `Plan` in two. Four changes to an index would be one merge conflict, or four versions. |
| Rewrite every record at the upgrade | The same copies | Indexes and snapshots are named by their digests, which plans pin. A recovered stream's folder comes from another cluster. etcd would briefly hold every plan twice. |
| **A header with the format, and an attribute on the field** | One line | It needs a thread-local. |

In the last, as in Kafka's protocol, a field says in which version it came. `stored::since::<5>` reads no bytes from an earlier record.
Serde cannot pass context to a field, so the decoder sets a thread-local for the length of one synchronous call. A wrapper around the
`Deserializer` could carry it instead, but must also wrap every visitor, seed and accessor.

The header is eight bytes. It starts with `80 00`, a padded varint that postcard never writes, so no record of format 4 that starts with a
number, a length or a variant can look like it. A token's record starts with a digest, and matches with a chance of 2^-56.

Decoding is strict: bytes that are left over are an error. That catches most fields that were added without the attribute, and the fixtures
catch the rest. In format 4, an appended field is absent only if the bytes end exactly before it.

## The upgrade

1. A node checks the format, the other members' builds, both stores and its own ports. If it fails so far, the old release still runs.
2. It raises the key `format`, in one write. The old release now refuses to start.
3. It rewrites the key `cluster`. etcd compares that key's first bytes in every write, and they now hold the header. So an old node that was
   frozen through the upgrade can write nothing. That was not planned: the header broke the fence's prefix, and the mend gave this.
4. The first member runs the migrations that are due, in the background, and records each when it is complete.

Each step is one atomic write, or can be repeated, so a crash needs no recovery of its own.

The first guess was that the migration would rewrite the two layouts into one, so that their readers could go. It cannot, for the reasons in
the table. What is left of them is `records/format_4.rs`, and `take_appended` in four readers. The reader of indexes of encoding 4 stays too:
a stream's old indexes are named by its checkpoints and snapshots.

## What a second reader found

- Postcard never writes a padded varint, but it does read one. So a record that was cut off within its header could decode as one of format 4. That is now an error.
- A sample build's list of files outlives a build, and had no header. It has one now.
- A stream that was dropped and purged while a node started could look like a restore, and stop that start. This was found by reading, and has no test.
- `table add` still takes a catalog entry that does not decode for none. That is kept, since adding the table again is the way to mend such an entry.
- A stream with unsealed files that is recovered into a new cluster is never sealed, since a new cluster runs no migration. Upgrade first, and let the migration finish.

## The fixture

A local file's fingerprint holds its inode and ctime, and a sample's index holds full paths. So an unpacked cluster would call all its tables
changed, and test nothing of them. The fixture of 0d75ffb4 keeps its tables and its store in S3 instead, where an address and an ETag survive.
It is 69 kB. The archive also holds what the old build told its clients, and the test demands the same replies.
