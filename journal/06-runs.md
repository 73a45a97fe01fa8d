# 06. Holding, merging and spilling state

Mappers and reducers both hold labelled state that may be ten times their memory. One module, `compute::runs`, does it
for both. All figures are from real aggregate pages over the 600-million-row reference table, on a 32-core machine that
was **shared and busy** (load 15 to 70). Bytes and row counts are exact; times are good to about a factor of two.

## How a page is encoded

Shuffle bytes and CPU both count. The Arrow IPC stream was compressed whole, and after packing each buffer into *byte
planes* (constant planes dropped, rising values differenced). Each cell is bytes a row, then nanoseconds a row to encode
and to decode, best of six.

| State | Plain | LZ4 | zstd 1 | Planes | **Planes, LZ4** | Planes, zstd 1 |
| --- | --- | --- | --- | --- | --- | --- |
| 500 depots | 50.9, 20, 2 | 21.9, 64, 18 | 16.2, 150, 58 | 18.1, 38, 6 | **12.9, 56, 12** | 11.3, 100, 32 |
| Customers, one block | 44.3, 6, 3 | 12.6, 27, 12 | 10.0, 64, 37 | 13.3, 19, 6 | **7.8, 30, 9** | 7.1, 37, 17 |
| Shipments | 47.0, 7, 3 | 33.8, 82, 18 | 27.1, 109, 73 | 27.1, 28, 7 | **20.5, 51, 14** | 18.8, 72, 39 |
| Distinct lists (kB a row) | 10.5 | 9.8 | 6.9 | 10.0 | **3.1** | 2.6 |

Planes with LZ4 are smaller than zstd alone, and cheaper. zstd on top saves another 7 to 21% for about twice the
decoding time, which a slow network might repay. A whole 500-key page takes 25 µs to encode and 15 µs to decode.

Wrong guess: that differencing the hash column was the trick worth having. Sorted lists of distinct values gained the
most, so the codec looks at each buffer to see whether it rises, and knows nothing of columns.

## When runs are merged

Tiers of a fixed fan-in suit no one: they rewrite keys that never recur, and hold many copies of keys that do. But runs
are sorted by hash, so their first 64 hashes are a free sample that predicts what a merge would save. Runs are merged
when they would shrink to a third ([now half](40-coded-columns.md)), or when there are too many of one size to read at once (128 with ample memory).

Eight threads, ample memory. *Merged* is rows given to `combine` for each row added, the last read included.

| State | Chunks | Combined | Never compacting: held, merged | This policy: held at most, merged |
| --- | --- | --- | --- | --- |
| 500 depots | 4,800 | 0.02 MB | 101 MB, 1.01 | 0.24 MB, 1.14 |
| Customers | 1,200 | 73 MB | 2,647 MB, 1.17 | 444 MB, 1.43 |
| Distinct lists | 1,200 | 91 MB | 449 MB, 1.01 | 203 MB, 1.07 |

That first version kept one thread for up to 939 ms in a merge, which a new job's first estimate could be waiting for.
A compaction now goes in steps of about 8 MB, one for each call. On other blocks, and at a load of 47, the longest call
for customers was 262 ms, but the pile peaked at 944 MB for 87 MB of state, since inputs stay until their merge ends.

Wrong guess: that a pile would stay within three times its state. That holds for one thread. With eight, several
merges are under way at once, each with its inputs.

Still wasteful: shipments hardly shrink, yet 200 to 300 chunks in one pile were merged 1.6 to 1.8 times, only to bound
the fan-in. Piles of up to 128 chunks are merged just once, when they are read.

## Whether the budget holds

Four threads, with the live heap counted by a wrapper around the allocator. The last read has no maps beside it.

| State | Combined | Budget | Peak heap in the last read | While mapping | The maps alone |
| --- | --- | --- | --- | --- | --- |
| Customers | 84 MB | 48 MiB | 45 MiB | 88 MiB | 55 MiB |
| Distinct lists | 83 MB | 48 MiB | 54 MiB | 86 MiB | 51 MiB |
| Shipments | 1,016 MB | 48 MiB | 54 MiB | 185 MiB | 157 MiB |
| Shipments | 1,016 MB | 16 MiB | 22 MiB | 157 MiB | 157 MiB |

So runs keep within about 6 MiB of their budget, and the maps need a share of their own. The allocator matters as much:
resident memory for the first and third rows was 171 and 267 MiB with mimalloc's defaults, and 85 and 124 MiB with huge
pages off and immediate purging. In one profile with ample memory, 65% of all samples were the kernel zeroing pages.

## Chosen by argument, not measured

- Kept runs stay in memory while there is room, which costs nothing, and are the first to be spilled. Encoding a row
  (30 to 50 ns) is cheaper than mapping it again, so they are dropped only when the disk is short.
- A run counts under the greatest purpose of its holders. A parcel that is kept by its sender, and folded by a reducer
  on the same node, therefore cannot be evicted.
- Maps pause when parcels fill a third of what reducers leave, counting memory and disk together. A fixed share of the
  disk would pause them for ever once reducers alone had passed it, and would mean nothing on a node without a disk.
