# A job's command can change a table's files or the shared store

- **Status:** fixed
- **Class:** 4
- **Reported as:** new
- **Found by:** a review of `0d75ffb4` against outside cases
- **Tests:** `tests/api/test_private_data.py::test_a_command_cannot_change_a_table_or_the_store_but_may_write_where_output_is_allowed`

**How it showed.** A mapper with `echo B,2 >> TABLE/a.csv` added a record.

**Cause.** The job's mount namespace only masked the secrets.

**Fix.** Tables, the store and the embedded logs are mounted read-only there. See [109](../109-watching-users-commands.md).

**Cost.** Two runs of `mount` for each table on a disk, once for each job and node.
