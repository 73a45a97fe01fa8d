# A stream's `--idle 5s`, a CSV column like `01/02/2024`, and the old `stream list` stop working after an upgrade from format 4

- **Status:** open
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the operator's tools
- **Tests:** none yet

**How it showed.** The stream lost its setting, queries of the column failed, and the old command could not parse the list.

**Cause.** A stored idle of 5 s is read as none, `definition.idle` may be null, and a table that is inspected again does not keep its types.
(By reading.)

**Tried.** Nothing yet.
