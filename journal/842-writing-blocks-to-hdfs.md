# Writing blocks to HDFS

## The problem

`generate` once failed on a busy machine with `NotReplicatedYetException`: a NameNode gives a file no further block until it has heard of the last but one.
Hadoop's own client retries that call, and `hdfs-native` does not. Nor does its object store ask for a sync, so [a loss of power took confirmed data](bugs/store-that-does-not-sync.md).

## Options

| Option | Verdict |
| --- | --- |
| Call the library's `write_bytes` again | By reading, it has forgotten its previous block by then, and the NameNode would refuse that too. |
| Write the whole file again | An upload holds only a few parts, so every writer would need a spool. |
| **Sync and close the file after each block, and append the next** | Built. `close` does retry until the blocks are known, so the refusal cannot arise. |

It costs three more calls to the NameNode for each block, and a sync for each file; that was not timed. Erasure-coded files can be neither synced nor cut in this way, and are written as before.
The tests' HDFS has blocks of 4 MiB, so they cross many boundaries. No test provokes the exception itself, or cuts the power.
