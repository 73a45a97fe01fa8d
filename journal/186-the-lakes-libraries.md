# 186. What the lakes' libraries cost, and how little of them is used

`delta_kernel` with its default engine, and `iceberg`, add 108 crates. Neither has a feature left to turn off. The kernel turns on Azure and Google in `object_store` and `ffi` in Arrow, so
its arrival rebuilt DataFusion once. `iceberg` brings Arrow 58 and Parquet 58.

One build on a shared, overloaded machine, by `cargo build --timings`. It compiled the new crates and all that their features touch, and none of ours, in 3,218 CPU-s.

| | Seconds in the compiler |
| --- | --- |
| All of that build | 4,257 |
| The 108 new crates | 536, or 13%: about 400 CPU-s |
| `iceberg`; `delta_kernel`; its engine, each at `opt-level = 1` | 126; 115; 50 |
| Parquet 58, the slowest of those that never run and so get `opt-level = 0` | 21 |

The second Arrow was expected to be the cost. Unoptimised, it is less than `iceberg` itself.

| Part | Used? | Why |
| --- | --- | --- |
| The kernel's replay of a log | yes | Checkpoints, sidecars and the refusal of unknown features are most of the protocol. |
| Its default engine | behind a check | It fetches any presigned URL that a log names, and follows a commit's link to any file. |
| Its visitor of files | no | It hides where a deletion vector is, so every vector would be read for every version. The same rows are read as JSON instead. |
| Its reader of vectors | only for inline ones | Iceberg's have the same bytes, and that crate's reader is private, so one decoder serves both. |
| `iceberg`'s parsers of metadata and manifests | yes | |
| Its scan planning | no | It needs a `Storage` of eleven methods, and its tasks lack the bounds that spare most files a join with an equality delete. |
| `iceberg-catalog-rest` | no | It has no TLS without a second stack, and never renews a token. Three requests are needed. |

As only its parsers are used, `apache-avro` and our own structs could replace `iceberg`, and save about 75 crates. That was not built: three versions of the format would then be ours to keep up.
