# One value in a new JSON file turns a struct's member, or a list's items, into text in silence

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** a tester of the clients
- **Tests:** `tests/sql/test_types_that_new_files_change.py::test_a_new_json_file_does_not_turn_a_member_into_text`

**How it showed.** `max(box.kg)` of the old rows went from 10 to `'9'`, with no warning. For a column that is not nested, queries fail and name the file. Such a member gets no warning when its table is first added, either.

**Cause.** `refuse_other_reading` in `tables/source/folder.rs` compares only the types of whole columns. (By reading.)

**Fix.** Types are compared at every depth (`source/reinterpretation.rs`), and queries fail, with the new file's name.
