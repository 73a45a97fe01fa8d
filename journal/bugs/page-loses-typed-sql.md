# The page overwrites unsaved SQL when a job is opened or a token is revoked

- **Status:** fixed
- **Class:** 1
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the web page
- **Tests:** `tests/api/test_web_work.py::test_typed_sql_outlives_a_look_at_the_jobs`, `tests/api/test_web_work.py::test_typed_sql_outlives_a_change_of_its_users_token`, `tests/api/test_web_work.py::test_an_empty_editor_replaces_no_saved_query_and_a_saved_query_no_draft`

**How it showed.** Typed text was gone. Saving an empty editor also emptied a saved query.

**Cause.** Three callers replaced the editor's text, and none knew whether it was the only copy. A refused token cleared the tab's storage.

**Fix.** `draft.ts` knows whether a job or a saved query has the text. The one function that replaces it asks if none has, and a job that is
opened only offers its SQL. Drafts are kept by user, and only signing out on purpose deletes them. No cost.
