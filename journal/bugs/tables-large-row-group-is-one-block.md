# A large row group with no counts of its pages is one block, and plain queries run out of memory

- **Status:** open
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of a first week's work
- **Tests:** `tests/api/test_first_week.py::test_a_file_of_one_row_group_can_be_exported`

**How it showed.** A file of 21 MB with 20.9 million rows could not be exported on nodes of 1.5 GiB. The error did not name it.

**Cause.** Such a group is taken to have one page, which overrules the limit on a block's bytes. (By reading.)

**Tried.** Nothing yet.
