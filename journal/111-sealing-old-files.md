# Old stream files are sealed by a file beside them

## The problem

The files that 96875c7 wrote for a stream's table have no checksums, and a full one is never merged again. One flipped bit
[turned a sum of 3570 into 3586](bugs/streams-old-files-have-no-checksums.md).

## The options

Only the last was built, and its speed on a large history was not measured.

| Option | I/O for a history of N bytes | Trouble |
| --- | --- | --- |
| Put the seal into the file, under its old name | Read N, write N | Indexes, snapshots and samples know a file by its size. It overwrites the only copy. |
| Write sealed copies, and swap the manifest | Read N, write N, and 2N of room | Every index over full files is rebuilt, and every sample of the stream lost. It must go through each partition's writer, whose list of retired files holds 8,192. |
| **Write `NAME.seal` beside the file** | Read N, and write about 20 bytes a column chunk | One more small read for each old file, which a node then caches. |

The last changes nothing that exists, so a crash or a second node cannot harm it. That is also why it runs in the background. The first plan was
to migrate before a node serves, but a start would then take as long as reading every stream's whole history on one machine.

## Limits

- A seal vouches for the file as it was at the upgrade. Earlier damage cannot be known.
- A file with no seal of either kind is read unchecked, as before. Refusing it would stop queries during the migration, and lose the records of an
  old stream that is recovered into a new cluster.
- When a small old file is merged away, its seal stays until the stream is dropped. That is a few dozen tiny files a partition, once. Deleting them
  would double the requests of every later clean-up.
- A file whose footer cannot be parsed keeps the migration from completing, with a warning that names it, until it is restored. All others are sealed.
