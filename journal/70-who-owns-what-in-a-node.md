# 70. Who owns what in a node

## The problem

Every part of a node was handed one `Context`, with 27 fields, which 33 files imported. `Context` in turn imported every
part, to name its fields. So the crate was one circle of imports, and no signature said what a function could touch:
to know whether reading the time could reach the network (it could), one had to read it.

## The options

None of these was measured for speed. Only the last was built.

| Option | Verdict |
| --- | --- |
| Split `Context` into a few smaller bundles, by layer | Ends the circle, but a part can still reach all of its layer. |
| A trait for each service, with parts generic over them | Each trait would have one implementation, since we test with real stores and not mocks. |
| An actor for each part, with messages between them | Adds queues, and their bounds and orderings, to paths that are now plain calls. |
| **Each part is a struct of the handles that it uses, built in one file** | chosen |

A part's fields are now the list of what it can reach, and the compiler warns of a field that is not used.
`node/wiring.rs` builds them all. Its own struct holds the services, is given to no part, and is dropped when the node is up.
The price is that file: under 300 lines, mostly of `clone()`. Some parts are still wide. The submitter and the workers have
twelve handles each, which is now at least plain to see.

## What had to move

The order is `settings`, `scheduler`, `metrics`, `cluster`, `jobs`, `streams`, `worker`, `coordinator`, `operations`, `api`,
`node`. Each imports only those before it. Taking `Context` away was not enough for that, and each import that still ran
upward showed something in the wrong place.

| It ran upward because | Now |
| --- | --- |
| A `Job` loaded its own program, which needs the catalog, streams and users' programs | `ProgramLoader` loads it, and a `Job` is only data |
| Submitting and following were in `jobs`, but need the coordinator, which needs `Job` | they are in `operations`, above both |
| The cluster's records saved results, and its messages held events | both are in `jobs`; the records know only the keys |
| The metrics read levels from every part that also counted into them | `Metrics` only counts; `Monitor`, near the top, reads levels |
| The membership named the build, and the check of builds listed the members | the membership compares with its own entry's build |

The planner chooses a seed by whether the node is busy, which only the workers and the coordinators know. It is given
that one question as a function, and not those two parts.

## A wrong guess

The first step only gave `Job`'s methods a `ProgramLoader` in place of the `Context`. That left `Job` and the loader importing
each other. The methods belonged to the loader.
