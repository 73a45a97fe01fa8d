# 212. The full load on 400 machines

## The question

What is the p99 wait for a usable estimate on 400 one-core machines, beside the stream, the heavy jobs and the lookups? And what happens around faults?

[Entry 200](200-the-new-policy-on-400-machines.md) had no stream and no fault, and its remedies were [tried only on 100 machines](210-what-a-wide-opening-waits-for.md).
There the full load is four times too heavy for each machine, and a quarter of it has a quarter of the stragglers, connections and reducers. The goals are stated for 400,
so no smaller cluster can answer.
