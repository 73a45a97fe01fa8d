# A program that is not deterministic can, rarely, hang when a reducer is rebuilt, where it should fail

- **Status:** fixed
- **Class:** 3
- **Reported as:** new
- **Found by:** not recorded; the twentieth auditor reproduced it
- **Tests:** `crates/protocol/src/worker/reducer/tests.rs::a_program_whose_recompute_differed_fails_if_the_starved_holder_then_dies`

**How it showed.** In the simulator, 7 of 6,000 such jobs hung that had a starved reducer and a starved holder. In all seven a tenth of the
messages were lost, and a third fault struck. So did 2 of the first 60,000 random scenarios, 8672 and 10659, once their jobs were made
nondeterministic. No answer was wrong. It has not been seen on real processes.

**Cause.** A rebuild that [stops waiting for a starved holder](jobs-program-waits-for-a-starved-node.md) has the chunks mapped again. If they
differ, it searches a second time. It fails only if every holder then replies with nothing. If one has died, or has only some of the chunks, it
says that it lacks the rest. The coordinator may have had no report in between, and so still holds the first recompute to be under way. That
was delivered already, and is never sent again.

**Fix.** The program is known by then not to be deterministic. So the second search waits for every holder that is alive, and fails the job if anything is still missing.

**Cost.** None.
