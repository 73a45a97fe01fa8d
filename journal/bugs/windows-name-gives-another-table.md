# A query's name can give no table, or another one

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** the reviewer who attacked [another fix](windows-name-unknown-while-reused.md)
- **Tests:** `tests/streams/test_window_names.py::test_a_querys_name_always_gives_its_own_windows`

**How it showed.** A query named `windows_2027` had no table. A new stream `q` hid the windows of a query named `q_rejected`, and a
table named `windows_JOB` was accepted beside that job. So was a query's name that spelled another job's id or table, and so meant that job.

**Cause.** Any hexadecimal digits after `windows_` were taken for an id. [The check for a name in use](windows-name-unknown-while-reused.md) knew only
one of a stream's two tables, and one of a query's two.

**Fix.** An id has 16 digits, in a table's name as elsewhere. A name that spells one is refused, and the check covers all four tables.

**Cost.** `windows_JOB` needs the id's leading zeros.

**Attacked.** By reading only: ids are always printed with 16 digits, and the check of a table's name ignores case. A query that an older build named like an
id is still read by its own id.
