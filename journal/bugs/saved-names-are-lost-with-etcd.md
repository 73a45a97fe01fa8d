# If etcd is lost, so are views, published windows, and the names and owners of saved tables

- **Status:** open
- **Class:** 1
- **Reported as:** new, in `6bb287f8`
- **Found by:** a review of the documents
- **Tests:** `tests/faults/test_reliance_on_etcd.py::test_what_was_saved_keeps_its_name`

**How it showed.** [The recovery guide](../../docs/recovery.md) admits it.

**Cause.** Only etcd says what each stored object is. (By reading.)

**Tried.** Nothing yet.
