# A failed read of a slow store moves its node's reducers, which loads the store more

- **Status:** open
- **Class:** 3
- **Reported as:** new, in `6bb287f8`
- **Found by:** a run on 400 machines
- **Tests:** none yet

**How it showed.** [A sample's build](../502-openings-on-400-machines-again.md) mapped three times its table again, and failed.

**Cause.** A map's failure counts against its whole node. (By reading.)

**Tried.** Nothing yet.
