# 420. A large row group in an object store

A row group of a million rows became eight blocks, on up to eight nodes. With no page index each of them fetched the whole column: 32 bytes a row, where small groups took 4.2.

| Option | Verdict |
| --- | --- |
| Find a block's pages by walking their headers | A request for each page, one after another. Not built. |
| Place a group's blocks on one node | A plan places blocks by number, and knows no groups. Runs of numbers would straddle them, and unbalance a small table. Not built. |
| Fetch through the node that owns the group | A second cache protocol, and the bytes still cross the network eight times. Not built. |
| **Do not split where that costs fetches** | Chosen. |

A user's file in S3 or HDFS is now split only if it has a page index, and the repeated dictionaries and pages add at most an eighth. Otherwise it is split only as far as its size demands:
into a block for each whole million rows, or each whole 64 MiB. A test on three nodes holds a million rows to under 1.2 times the file's bytes, with an index and without.

[340](340-shared-scans.md) took this to need a new format. That was wrong. A refresh keeps the blocks of unchanged files, and a sample matches its sources by their ranges of rows,
so one that was drawn from other blocks is built again. Firstlight's own files are split as before.

**The cost** is that of any unsplit group: chunks eight times as long, and fewer blocks for an estimate that has no sample. Neither was measured here.
A group of over two million rows, or over 128 MiB, with no page index is still fetched more than once.
