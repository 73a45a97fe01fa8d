# With `--header first`, the expiry of the first file silently drops a record of the next

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** a tester of the operator's tools
- **Tests:** `tests/sql/test_expired_evidence.py::test_no_record_becomes_a_header`

**How it showed.** A table had `--header first` and `--follow-removals`. Once its oldest file was deleted, exact answers lacked the
first record of the next, with no warning, even with `--schema`. Without that, the record's values became the columns' names.

**Cause.** The header is sought in whichever file is now first. `refuse_other_reading` would refuse that, but returns early if no file
is new. (By reading.)

**Fix.** The unchanged files' headers are compared also if files have only gone, and queries fail, with the file's name.
