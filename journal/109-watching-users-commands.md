# 109. Watching users' commands

## A killed member of a pipeline

In `A | cat`, `A` was killed after one line of five, and the job counted one. Death by any signal but SIGPIPE must fail the attempt.

| Option | Why not |
| --- | --- |
| `pipefail` | Gives one status, and cannot tell a kill from a `grep` that matches nothing. |
| `bash`, with a trap that reads `PIPESTATUS` | Changes the shell, and so what `echo "a\tb"` prints. Sees no pipeline inside a script. Takes `exit 137` for a kill. |
| Parse the command, and wrap each member | The same two gaps, and a shell's parser to keep. |
| A subreaper | Is told only of orphans. |
| **`ptrace`, with stops only at forks and signals** | Chosen. It gets every process's true status, at any depth. |

Which deaths count took more thought than the tracing. "Every process" would fail a Python mapper that leaves `with Pool()`, which ends its workers by SIGTERM. A program sees how its
children end, and a shell throws that away, so only a shell's children count. A shell waits while its pipeline runs, so a signal that it sends itself can only be
for a background job, such as a heartbeat before `kill $!`. That does not count either. The sender of SIGKILL cannot be known, so `kill -9 $!` does.

Not covered: a process that is killed after the command's own shell has exited, one that a program's second thread starts, and any machine that forbids `ptrace`.
A resident process is not traced, since it marks the end of each task's output.

## Read-only tables

| Option | Why not |
| --- | --- |
| Landlock | It lists what is allowed. Commands may write anywhere today, and forbidding one folder would forbid new files in all those above it. |
| Only the job's own input | The mapper that showed the fault read another input. |
| **A read-only bind mount for each table, and for the store** | Chosen. |

The innermost rule decides, so a task's folder or an allowed output inside the store stays writable, and `--allow-output /` opens no table. Outputs are written by the node,
outside the namespace. The mounts took 11 ms for one table, 0.16 s for 20 and 1.7 s for 200, with a load of 100 on 32 cores. That is paid once for each job and node. Direct system calls
would be far quicker, but need a fork of the node or a helper binary, which a user's own Rust build would lack.

## Equal keys

The engine groups lines by their key's bytes, so `0` and `0.0` were two groups. Writing whole floats as integers had been tried, and gave reducers integers.

| Where the key's own spelling travels | Why not |
| --- | --- |
| After each value | The reducer needs the key before the values, so the least value would choose its type. |
| Before each value | Values would no longer come in order. |
| **In one more line, which sorts before the values** | Chosen. The engine does not change, and the type depends only on which spellings were yielded. |

Writing a pair, as the best of 10 to 15 runs on a busy machine, went from 0.35 to 0.45 µs for a key of text, 0.21 to 0.44 for an integer, 1.7 to 2.0 for a tuple, and 1.5 to 3.3 for a whole float.
