# 190. A client without the engine

**The problem.** `pip install ./python` compiled the engine, 11 minutes and 134 CPU-minutes from clean, even for an analyst who only
wanted to reach a cluster. The client is 148 KB of Python. It also called `os.register_at_fork` on import, which Windows lacks.

| Option | For | Against |
| --- | --- | --- |
| Two packages, `firstlight` and `firstlight-engine` | the plainest layout | The released `pip install ./python` would silently stop bringing the engine. An extra cannot name a sibling folder. |
| One project, and a variable that skips the engine | the least code | pip caches a wheel from Git by its commit, whatever the variable was. |
| **One name, two builds**: the root project is the client, and `python/` adds the binary | The old command means what it did. `pip install git+URL` is the quick one. From one index, pip would pick the right wheel for each platform. | `python/` takes its metadata from the root through a hook. |

Only the last was built. `make dist` makes both wheels and a stripped binary.

**Testing without compiling.** `FIRSTLIGHT_BINARY` gives the hook a built binary. The test's Git repository has no Rust in it, so an
install that tried to compile would fail. Compiling from a Git URL is therefore not tested; the tutorial's test runs the same hook with `cargo`.

**Windows** was not run. `mypy --platform win32` checks the package against what the standard library has there. Reading found two
more faults: `/data/scans` would have gained a drive letter, and an early refusal of a body raises another error there.
