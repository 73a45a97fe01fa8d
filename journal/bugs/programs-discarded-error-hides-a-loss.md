# A pipeline that discards its errors drops records if its temporary file is deleted, or its disk is full for a moment

- **Status:** open
- **Class:** 2
- **Reported as:** new
- **Found by:** a tester of a related fix
- **Tests:** `tests/programs/test_damaged_folders.py::test_a_cleaner_costs_no_records_though_the_command_discards_its_errors`

**How it showed.** A mapper read its temporary file back with `2>/dev/null`, in a pipeline. With that file deleted once, the exact answer was short.

**Cause.** The fixes for [a cleaner](programs-cleaner-drops-records.md) and [a full disk](programs-full-disk-drops-records.md) rely on the command's error.

**Tried.** [Nothing else tells such a loss from the command's own deletion](../692-what-a-pipeline-hides.md).
