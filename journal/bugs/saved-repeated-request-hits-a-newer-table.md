# A drop or an upload that is repeated, or delivered late, destroys a newer table of its name

- **Status:** fixed
- **Class:** 1
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of storage, and one of the clients
- **Tests:** `tests/faults/test_statement_states.py::test_a_drop_that_a_proxy_delivers_late_spares_a_later_table`, `tests/api/test_change_outcomes.py::test_a_drop_or_an_upload_that_python_repeats_takes_effect_once`, `tests/api/test_change_outcomes.py::test_a_drop_whose_reply_is_lost_is_not_reported_as_failed`, `tests/api/test_change_conflicts.py::test_a_late_upload_neither_replaces_a_newer_table_nor_brings_back_a_dropped_one`, `tests/api/test_change_conflicts.py::test_a_late_drop_spares_a_later_table_of_either_kind`

**How it showed.** A drop's reply was lost, or a proxy answered 504 and passed it on later. A table that had been saved meanwhile was
dropped too. With no newer table, the retry reported a failure.

**Cause.** Those requests named no id and had no key, yet clients retried them.

**Fix.** Saved and added tables have ids. The command and Python look the id up, and name it in a drop or an upload. An upload also has an idempotency key, which is stored with its change.

**Cost.** One more request for each drop or upload.
