# A window that needs nearly all of a node's `--memory` can briefly take its heap to 1.5 times that

- **Status:** open
- **Class:** 5
- **Reported as:** new
- **Found by:** a review of a fix
- **Tests:** none yet

**How it showed.** By reading. The promise is 1.25 times.

**Cause.** So that [another job's memory fails no window](windows-fail-for-anothers-memory.md), such a window goes on while the rest of the heap is up to half of the budget.

**Tried.** Nothing yet.
