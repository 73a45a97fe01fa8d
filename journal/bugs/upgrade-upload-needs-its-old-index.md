# An earlier release's upload becomes unreadable, or gets other rows, if its index or etcd is lost

- **Status:** open
- **Class:** 5
- **Reported as:** new
- **Found by:** a tester of the upgrade's fixes
- **Tests:** none yet

**How it showed.** An upload with `--decimal-comma` and a column of `52.520` and `48.1351` is read after the upgrade. Once `indexes/` is lost, or a new cluster inherits it
after a loss of etcd, that column fails every query.

If `indexes/` is lost before the upgrade, other uploads suffer too. One gains its empty row, `' Oslo'` becomes `'Oslo'`, and those with a last line of totals or a first line
of `1,2,3` are refused. With no loss, all keep their rows.

**Cause.** The [kept decimal mark](upgrade-upload-becomes-unreadable.md) is only in the former index, not in the table's list of files. `FileList::seal` sets `is_sealed_late`
only if it has a former index.

**Tried.** Nothing yet.
