# A job whose output on HDFS has a colon in its name never ends

- **Status:** fixed
- **Class:** 3
- **Reported as:** new
- **Found by:** a tester of clients and connectors
- **Tests:** `tests/external/test_hdfs_folders.py::test_an_output_whose_name_hdfs_forbids_is_refused`

**How it showed.** With `--output hdfs://…/late-deliveries-by-depot-from-2026-03-01T10:30` the job stayed `running` at 100%, and the command printed nothing.
With `…/2026-03-01T10:30` the submit got 503, which means try again, and the command did.

**Cause.** HDFS forbids a colon in a name. `Refusal::of_hdfs` (`crates/storage/src/objects/refusal.rs`) does not know `InvalidPathException`, so that counts as an outage.
The staging folder has only the first 40 characters of the name (`Output::new`), so a later colon is first met after the commit, and `Output::publish` waits
out every failure. By reading, a name that is too long for HDFS does the same.

**Fix.** The submit refuses a name that has a colon, or over 255 bytes, which is HDFS's default limit.

**Cost.** None.
