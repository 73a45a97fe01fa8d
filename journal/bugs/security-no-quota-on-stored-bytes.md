# One analyst's unread answers can fill the shared store

- **Status:** open
- **Class:** 4
- **Reported as:** security 17
- **Tests:** `tests/faults/test_fair_shares.py::test_one_users_unread_answers_take_only_a_share_of_the_store`

**How it showed.** Each large answer is kept for `--retention`, whether or not anybody reads it. Eight small queries of
text that does not compress stored more than the node's whole `--disk`, and none was refused.

**Cause.** An answer's rows are limited, but nothing counts a user's stored bytes, nor those of their `--output`s.

**Tried.** Answers are now compressed and stored once. The plan is to keep each result's size in its `ended/` record, and
to refuse a large answer, with the advice to use `--output`, once its user's results pass a share. That needs an option
for the store's size, which no node knows.

**Cost.** None.
