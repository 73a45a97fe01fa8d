# 833: The day on 400 machines, again

## The question (written before the run)

After taking back the changes to finishing ([entry 810](810-admitting-by-work.md)), and asking for a table's check by a call instead of through etcd,
is `966a8248` better or worse than the release `3d0ee349` on 400 machines? The losses in [entry 832](832-the-day-on-400-machines.md) showed only at that size.
