# Signing out of the page leaves other tabs signed in

- **Status:** fixed
- **Class:** 4
- **Reported as:** new
- **Found by:** a review of `0d75ffb4` against outside cases
- **Tests:** `tests/api/test_web.py::test_signing_out_signs_out_the_other_tabs`

**How it showed.** After a sign-out in one tab, a second still ran queries, even when reloaded.

**Cause.** Each tab copies the token into its own session storage.

**Fix.** A sign-out changes a mark in local storage, and a tab's token is good only with the mark that it signed in under. A message to the other tabs would
miss one that is asleep or showing another site. A tab that was opened at another node's address has other storage, and is signed in and out by itself.

**Cost.** None.
