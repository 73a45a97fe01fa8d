# The Python package

**The problem.** Analysts live in Python. They need the engine with one `pip install`, estimates as data frames, and the
same promises as the command gives. Every figure here is from a 32-core machine with a load average of about 75.

## A child process, and not a binding

The choices were weighed, and only the last was built.

| Option | Why not, or why |
| --- | --- |
| The node inside Python, through PyO3 | A second link of DataFusion in CI. The node sets the process's allocator and limits, and a crash would take the notebook with it. A cluster would still need a client. |
| `cluster up` from Python, and `down` at exit | A killed kernel, which is how notebooks often end, leaves the node and its files. |
| A child with `PR_SET_PDEATHSIG` | That fires when the starting *thread* ends, and is only on Linux. |
| **A child that serves until its standard input closes** | The kernel closes it however Python dies, and the child then deletes its folder. It is a dozen lines of Rust. |

`connect()` takes 129 ms (the median of 7; 157 at worst). The child has its own session, or Ctrl-C would reach it too. A
forked Python closes its copy of the pipe, or a `multiprocessing` worker would keep the engine alive.

The wheel's hook runs `cargo build` in the clone's `target`, so a built clone is not built again. The tutorial's test does
the real install into a fresh environment, and checks that the binary was not touched. That whole test takes 54 s.

## Slow is not dead

The first client gave a submit 60 s at each node, so one frozen node cost a minute. A shorter limit would make a busy
node start its planning again. Now, as in the Rust client, another node is asked as well after 2 s, under the same key, and
the first reply wins: 2.01 s in each of 3 runs. The thread for each try did not show: `SELECT 1` took a median of 56 and
52 ms, against 51 and 57 ms by bare HTTP, in two rounds of 100.

**A wrong guess:** that cancelling from a generator's clean-up is always safe. If Python exits with a loop half read, that
runs when no thread can start, and Python 3.11 hung for ever. Now it cancels nothing then, and the job runs to its end.

## Frames

**Blocks are the sample,** so a frame's row groups matter. The 337,000 flights, written with pyarrow's defaults, were 2
blocks, and `until_error="5%"` read everything in 9 runs of 9. Cut into 329, it stopped at a median of 78% (100% at worst:
the job is over in milliseconds). So a frame is cut into about 512 blocks, of at least 1,024 rows.

**Rows still travel as JSON,** and are given their types from the columns' SQL names. Ten thousand rows of ten columns take
23 ms to become Arrow. A million take 6.1 s to arrive and 3.5 s to convert, which is poor. Arrow on the wire would mend
that, at the price of a second encoding of every stored answer; `output=` already gives Parquet for such results.

**An estimate's frame has its intervals by default,** so it has more columns than the exact one. The other way round, the
frame that gets saved and mailed would look exact. `intervals=True` gives all of a job's answers the same columns.

## What running the guides found

- **A stream with one record never closed a window.** A partition that had had no record advanced its watermark once,
  stopped asking for the others' heads, saw no record of its own, and never probed again. The tests' senders had always
  reached every partition. It was the first thing that a new user would have tried.
- `-INTERVAL '1 day 3 hours'` was minus a day, plus three hours: DataFusion puts the sign in front of the text.
