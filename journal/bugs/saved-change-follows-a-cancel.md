# A statement that waits for the store gets 200 for its cancel, and makes its change later

- **Status:** open
- **Class:** 5
- **Reported as:** new
- **Found by:** a tester of the operator's tools
- **Tests:** `tests/faults/test_late_cancels.py::test_a_view_stays_as_it_was_when_its_statement_was_cancelled`

**How it showed.** While the store took no writes, a `CREATE OR REPLACE VIEW` was listed as `running`. `firstlight cancel` said that it
"has ended", and the old view was still there. The job stayed `running`, and replaced the view once the store was back. A job whose
output had met a quota of names on HDFS was also still `running` after its cancel.

**Cause.** A cancel is answered as soon as the job's state has an ending. The change, or the output's publication, comes after that.
Only the PostgreSQL port's `cancel_change` waits for it. (By reading.)

**Tried.** Nothing yet.
