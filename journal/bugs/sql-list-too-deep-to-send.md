# A list that is nested over 60 deep fails its job as damaged data

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** not recorded
- **Tests:** `tests/api/test_containment.py::test_a_list_that_is_too_deep_to_send_is_refused_at_once`

**How it showed.** A large `GROUP BY` on a list 70 deep failed after 51 s with "a page was damaged". A small one fails at once.

**Cause.** Arrow's reader takes a schema of about 60 levels for damaged, and only types in `FROM` had a limit.

**Fix.** A query is refused if any of its operators gives a type of over 56 levels, or 10,000 fields.

**Cost.** Lists of 57 to 60 levels, which could work, are refused.

**Attacked.** By running, on two nodes: lists, structs and maps just within and just over the limit, selected, grouped, counted
distinct and under a window. Each was answered or refused, and none failed as damaged. A map of 29 levels took 11 s to be refused on a busy machine.
