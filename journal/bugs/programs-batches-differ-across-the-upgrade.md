# The upgrade from format 5 can end a continuous Python mapper of batches as "not deterministic"

- **Status:** open
- **Class:** 3
- **Reported as:** new
- **Found by:** a tester of a related fix
- **Tests:** none yet

**How it showed.** A mapper that counts each batch by key failed its job after a clean upgrade from `6bb287f8`. A mapper of records did not. Showing it needs that build.

**Cause.** The open windows' chunks are mapped again in [fixed batches](programs-batches-differ-on-a-rerun.md), and compared with the old build's digests. (By reading.)

**Tried.** Nothing yet. The changelog says to submit it again.
