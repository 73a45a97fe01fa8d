# After the upgrade, an upload with `--decimal-comma` cannot give a column that has decimal points

- **Status:** open
- **Class:** 5
- **Reported as:** new
- **Found by:** a tester of the operator's tools
- **Tests:** none yet

**How it showed.** `6bb287f8` rightly read an upload with prices like `1,5` and latitudes like `52.520` and `48.1351`. After the upgrade,
every query of the latitudes failed, since they "contradict --decimal-comma". The message and the changelog say to give a `--schema`,
but an upload's options cannot be changed, and an analyst cannot fetch its file. The upload may be their only copy.

**Cause.** The migration indexes such an upload again, under the new reading rules. Unlike a new upload, it is not read through first.
(By reading.)

**Tried.** Nothing yet.
