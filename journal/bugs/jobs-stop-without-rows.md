# A cancelled job can stop with no rows, though its last cut has an answer

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** the simulator
- **Tests:** `crates/sim/tests/seeds.rs::a_cancelled_job_stops_with_rows_if_only_an_earlier_cut_had_no_answer`, `crates/protocol/src/coordinator/termination.rs::a_cut_with_no_answer_does_not_excuse_a_successor_from_trying_the_next`

**How it showed.** 9 of a million fresh seeds of the simulator failed `RisingCoverage`: a client that had seen an estimate
got a `stopped` with none.

**Cause.** [An earlier fix](jobs-cancel-fails-the-job.md) lets a successor stop once it has found that the stored cut has
no answer. It kept that right when it stored the next cut, so a cancel that came just then stopped the job at once.

**Fix.** The right holds only for the cut that had no answer.

**Cost.** Such a cancel waits for one answer.

**Attacked.** By reading only. A verdict is recorded against the cut that it is for, and a cancel still ends a job whose
cuts all lack an answer. A cut that is skipped and followed by the next in one poll makes the cancel wait for that one too.
