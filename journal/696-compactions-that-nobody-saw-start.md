# 696. Compactions that nobody saw start

The aim was one rule that is always right, in place of [the guesses](601-choosing-a-folders-files-together.md). There is none.

| A folder gains | As a compaction | As an append |
| --- | --- | --- |
| a file with the rows of one other | it was written again with another codec | the same readings came twice |
| a file with the ids of two others, and one column changed | they were merged and cleaned | those parcels' next scans came |

Until an input is deleted, both histories leave the same bytes, and need different answers.

| Simple rule | Where it fails |
| --- | --- |
| Count every file | Every compaction doubles rows. |
| Leave out a file whose rows are all in others | A batch that is repeated on purpose is lost. A changed value still doubles. Each new file needs its whole partition read. |
| Refuse any two files that share a row | Most tables with few columns are refused. |

So the guesses stay, and three gaps are closed where the bytes do tell. Each leaves a file out only after its rows were found in others.

- **An input has already gone.** If a new file has room for one that has just gone, the older files that also fit in it are looked up in its rows. Sizes and
  bounds rule out an ordinary expiry before anything is read.
- **The table is being added.** No file is known to be the newer. One whose first batch shares a row with a smaller one's is traced to the rest.
- **All the rows are equal.** Counts alone match such files, so only a deletion makes them a compaction.

What is held back is recorded in the index. It was not copied into the catalog, where a compaction of many files would pass etcd's limit on a value. The
catalog has the warning, though, which is enough to refuse an add that has lost the index and does not find the same again.
