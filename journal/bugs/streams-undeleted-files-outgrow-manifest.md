# After days in which the shared store refuses deletions, a stream's table never takes another record

- **Status:** fixed
- **Class:** 1
- **Reported as:** new
- **Found by:** the reviewer who attacked [another fix](streams-manifest-outgrows-etcd.md)
- **Tests:** `tests/faults/test_stream_stores.py::test_a_streams_table_carries_on_after_days_in_which_no_file_could_be_deleted`

**How it showed.** It was found by reading. With a manifest that was filled by hand to etcd's limit, an acknowledged batch never reached
the table. By calculation, a stream that is never idle gets there in about two days.

**Cause.** [Only a claim was kept from adding](streams-manifest-outgrows-etcd.md) to the list of files that await deletion, and merges went on
adding to it. At the limit a commit fails, and restarts the writer before its turn to delete comes, even once the store allows that again.

**Fix.** A manifest is stored with at most 8,192 such names.

**Cost.** The files beyond those are left behind, until the stream is dropped.

**Attacked.** By reading, and by running its test. The names that are dropped are of files that no table lists, so no
record depends on them, and a file that a job has pinned is only left behind. Every write of a manifest passes the
bound, and 8,192 names take about 250 KB.
