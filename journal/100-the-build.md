# 100. The build, typed failures, and the order of the tests

## One walk of the syntax tree

`firstlight-sql` took 347 s to compile. Each of its 32 visitors instantiated the parser's whole generic walk, and all the copies fell in one codegen unit.

| Option | Outcome |
| --- | --- |
| A lower `opt-level` for the crate | Not taken: the crate also holds the operators that run for each row. |
| A crate of its own for the language | Not tried. It moves the copies, and keeps them. |
| **One walk, through `dyn`** | Chosen. `language/walk.rs` is the only caller of the parser's walk, and `clippy.toml` bans the others. |

The crate went from about 290 s to 80 s. Those are single runs on a busy machine, and the second had incremental compilation's smaller
codegen units, so the walk's gain was not measured by itself. `make quick` turns that mode on.

The goal is a binary within 90 s of a small change to any crate. It was measured on the engine of `090a2f66`, on 32 quiet cores, after a first `make quick` of 377 s.
Each change added one public function to the crate's root. A change to a widely used type, or to an inlined function, compiles more again, and was not measured.

| `model`, twice | `sql` | `storage` | `compute` | `node` | `protocol` | `server` | `cli` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 55 and 70 s | 63 | 55 | 49 | 46 | 45 | 22 | 6 |

A wrong guess: that several checkouts could share incremental caches by hard links. Links then failed with undefined symbols, which stopped once
the ThinLTO files were no longer shared. Built dependencies can be shared so. Compiling `node`, `server`, `cli` and `sql` at `opt-level=1` without LTO
took our crates from 30 CPU-minutes to 13, the latter on a somewhat smaller tree.

## Typed failures

An outage was told from a refusal by 16 substrings of its message. `Failure` now has `Outage` and `Damaged`, and `storage/objects/refusal.rs` classifies a store's error by
its chain of causes. The first version took a firewall's "permission denied" for bad credentials, which a review caught.

## The order of the tests

Six stages ran in series, for 64 minutes. `tests/runner/pipeline.py` overlaps them, in lanes by what each test needs of the machine. With no recorded durations the ordinary tests
had not ended after 23 minutes: two that wait 450 s for a store were handed, late, to one worker. They use about 180 CPU-minutes in all. So the longest now start first.

From a clean checkout on 32 shared cores, compiling then took 6:10 and the ordinary tests 11:06. In a separate run the fault runs took 10:16 on five workers, beside the measured tests' 6:37.
The pipeline gives them four workers, so the whole should take about 30 minutes. It has not yet passed in one piece. Bundle the page from a real `node_modules`: through a
symbolic link the bundle differs, and the lint fails only in a clean checkout.

## Three full runs

All were on 32 cores from a clean checkout, with other builds beside them, and none passed whole. [Entry 460](460-what-the-tests-waited-for.md) has the runs that met the goal.

| Commit | Took | What failed |
| --- | --- | --- |
| `f14c4411` | 28:02 | [A failed query's memory](bugs/jobs-failed-query-keeps-its-memory.md), and [an estimate's rounding](bugs/estimates-one-seq-two-versions.md) |
| `301256f0` | 35:27 | Five tests that new features had broken or outdated |
| `3b8a8a12` | 30:37 | Two Rust tests drew the same address for their etcd, which is mended; and [one rebuild mapped too much again](bugs/unconfirmed.md), which is not |

The longest path is the build (5:24), the `computing` lane (12:29) and then the `heavy` lane (12:43).
