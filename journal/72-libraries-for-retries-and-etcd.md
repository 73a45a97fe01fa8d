# Libraries for retries and etcd

We write only the exchange, its coordination and the estimator. Two pieces of plumbing were still our own: several retry
loops, and a client of etcd's JSON gateway.

## Retries: `backon`

`storage::retry` now holds the policies, and `backon` 1.7.1 runs the loop. It added one crate to the lock file.

| Was | Policy, unchanged | Retries |
| --- | --- | --- |
| `persistently`, for the metadata store | every 100 ms, for 20 s | transient failures |
| `in_a_rush`, for submits and cancels | 3 attempts, no pause | transient failures |
| `Address::persistently`, for listings | 5 attempts, no pause | transient failures |
| a loop after creating a Kafka topic | every 50 ms, for 5 s | any failure |

A deadline is a small iterator of ours, because `backon`'s limit on the total delay counts only the pauses, and one call to
the metadata store can take 2 s. "No pause" is now a sleep of zero, which tokio may round up to a millisecond.

Some loops are not of this kind, and stay. The clients of object stores, of etcd and of our own API *hedge*: they have
several attempts in flight at once. The backoff between nodes is state that all connections to a peer share. Renewing a lease
and storing a job state go on for ever, and log as they go.

## etcd: not `etcd-client`

We tried `etcd-client` 0.21.1 (with `tonic` 0.14.11 and `prost-build` 0.14.6) in a scratch crate, on a machine with no `protoc`.
It ships no generated code, and has no feature for a vendored compiler. Its build script always calls `prost-build`, which
runs `$PROTOC`, or else `protoc` from the `PATH`.

| Attempt | Result |
| --- | --- |
| `protoc-bin-vendored` 3.3.0 as our build dependency, with `PROTOC` set by our build script | Fails in `etcd-client`'s `build.rs:27`: ``Failed to compile proto files: ... Could not find `protoc` ``. A build script cannot set the environment of a dependency's. |
| `.cargo/config.toml` sets `PROTOC` to a shell script, which starts a second `cargo` to fetch and locate the vendored binary | **Builds.** |
| `protox` 0.10.0, which is pure Rust | Not tried. `prost-build` runs an executable, so it would need the same script, or a fork of the crate. |

So our guess in [journal 4](04-metadata-stores.md), that it cannot be built without a system `protoc`, was too strong. We
still did not switch, for these reasons.

- **The build would be fragile.** It runs `cargo` inside a build script, for a second project whose dependencies are not in
  our lock file, so `--locked` and `cargo vendor` would no longer cover it. Cargo reads `.cargo/config.toml` only from the
  current folder and those above it, so a build with `--manifest-path` from elsewhere would not find the script.
- **It changes features under DataFusion.** By `cargo tree`, `tonic` turns on `server-auto` in `hyper-util`, and `balance`,
  `buffer`, `discover` and more in `tower`. 28 DataFusion crates depend on each. `etcd-client` takes `tonic`'s default
  features, so we cannot turn them off. The cost is one rebuild, and about a dozen more crates in every clean build.
- **It would replace little.** It balances requests over its endpoints, and has no hedging. To get past a frozen member we
  would keep one client for each member, and our own hedging, the single send of a creation, the resuming of watches and the
  detection of a rollback. What would go is `wire.rs` (96 lines), and the login and status codes in `members.rs`.

We did not run it against etcd, so we have not measured what gRPC would save of etcd's CPU. Look again if the crate comes to
ship its generated code, or if the gateway's CPU limits a cluster.
