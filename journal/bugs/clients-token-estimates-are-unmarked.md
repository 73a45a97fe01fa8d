# A tool that hides both notices and further columns shows a dashboard token's estimates as if they were exact

- **Status:** open
- **Class:** 2
- **Reported as:** new, in `3d0ee349`
- **Found by:** a tester of daily use
- **Tests:** none yet

**How it showed.** Superset charted a count of 4,984,335 for 5,000,000, even with `firstlight.intervals` on.

**Cause.** A token's `--until-error` applied to any client, and the port cannot see what a client displays.

**Tried.** [The setting now needs intervals, and a client that does not begin as SQLAlchemy does](../852-estimates-only-where-they-are-marked.md). Superset itself was not run again.
An engine's later connections, and other tools that hide columns, are not recognised.
