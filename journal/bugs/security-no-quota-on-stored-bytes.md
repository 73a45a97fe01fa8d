# One analyst's unread answers can fill the shared store

- **Status:** fixed
- **Class:** 4
- **Reported as:** security 17
- **Found by:** the author of the `security` report on `96875c7`
- **Tests:** `tests/faults/test_fair_shares.py::test_one_users_unread_answers_take_only_a_share_of_the_store`, `tests/faults/test_fair_shares.py::test_a_user_who_has_used_up_the_store_is_refused_only_large_answers`, `tests/faults/test_fair_shares.py::test_a_users_room_in_the_store_comes_back_after_the_retention`

**How it showed.** Each large answer is kept for `--retention`, whether or not anybody reads it. Eight small queries of
text that does not compress stored more than the node's whole `--disk`, and none was refused.

**Cause.** An answer's rows are limited, but nothing counts a user's stored bytes, nor those of their `--output`s.

**Fix.** Answers are compressed and stored once, and each user has a quota, `--kept-answers`. A coordinator charges an answer
to its user's record in the metadata store before it commits it. If there is no room, the answer is deleted, and the job
fails with the advice to use `--output`. So that ordinary use goes on, a user with half of the quota left may keep an answer
of any size, answers of under 2 MiB are refused only at twice the quota, and those within `--inline-results` never are.

**Cost.** A new option, a `kept/` record for each user, and three more requests for each large answer. The refusal comes
only once the answer has been computed, so running jobs can still pass the quota for a while. Outputs, which only go where an
administrator allows, and continuous jobs' windows and programs' logs are not counted.

**Attacked.** By reading only. A default local cluster keeps 32 GiB of compressed answers a day for each user, and fetching
an answer again is not charged. An analyst who does compute that much waits for the retention, since old answers are not
evicted to make room.
