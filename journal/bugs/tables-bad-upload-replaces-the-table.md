# An upload with a malformed record replaces the table of that name

- **Status:** fixed
- **Class:** 1
- **Reported as:** not recorded
- **Found by:** not recorded
- **Tests:** `tests/api/test_views.py::test_an_upload_that_cannot_be_read_whole_replaces_nothing`

**How it showed.** A CSV file with a field too many on its third line was saved. Every query of it then failed, and the former table was gone.

**Cause.** An upload was only indexed before it took the name. Indexing passes over bad records, and reads no Parquet page.

**Fix.** [Every value is decoded first](../371-uploads-and-dropped-tables.md).
