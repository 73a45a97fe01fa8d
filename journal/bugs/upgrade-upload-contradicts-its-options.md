# After the upgrade, an upload's column is unreadable if its values contradict the upload's `--decimal-comma` or `--date-format`

- **Status:** open
- **Class:** 5
- **Reported as:** new
- **Found by:** a tester of a related fix
- **Tests:** none yet

**How it showed.** By reading: it is what [a related fix](upgrade-upload-becomes-unreadable.md) leaves. The release may well have read such a column wrongly.

**Cause.** An upload's options cannot be changed, and an analyst cannot fetch its file.

**Tried.** A column with only one kind of decimal mark keeps its earlier reading.
