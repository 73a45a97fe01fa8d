# A user who keeps replacing or dropping tables can hold more of the store than `--saved-tables`

- **Status:** fixed
- **Class:** 5
- **Reported as:** views, by reading
- **Found by:** the author of [views and saved tables](../260-views-and-saved-tables.md)
- **Tests:** `tests/api/test_views.py::test_a_user_who_keeps_replacing_a_table_holds_a_bounded_part_of_the_store`

**How it showed.** With a quota of 8 MiB, a table of over half that can be replaced any number of times, and the store keeps every
version for about an hour. Tables that are being written are not charged either, nor are samples. No answer is wrong.

**Cause.** The quota counts what the directory has. The files of a table that has left it stay for the collector's grace period, since a
query that is being planned may have pinned them.

**Fix.** Each table that leaves the directory is noted. Once a user's come to more than the quota, [the oldest are deleted early](../371-uploads-and-dropped-tables.md).
