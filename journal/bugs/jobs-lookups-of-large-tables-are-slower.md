# On a large, busy cluster, an exact lookup is slower than in `3d0ee349`

- **Status:** open
- **Class:** 5
- **Reported as:** new, in `966a8248`
- **Found by:** a run on 400 machines
- **Tests:** none yet

**How it showed.** [Over three days](../833-the-day-on-400-machines-again.md), a lookup's median was 1.2 to 2.3 s, against 0.8 to 1.0. No answer was wrong.

**Cause.** Not traced. An exact answer now waits for [the check of its table](../840-current-exact-answers.md), which one busy member makes.

**Tried.** [Asking by a call](../900-checks-by-a-call.md), together with other changes, took it down from 5 to 7 s.
