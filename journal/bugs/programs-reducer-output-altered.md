# A reducer's output loses each CR before an LF

- **Status:** fixed
- **Class:** 5
- **Reported as:** tables 23
- **Found by:** the author of the `tables` report on `96875c7`
- **Tests:** `tests/programs/test_program_values.py::test_a_reducers_output_is_written_as_it_is`

**How it showed.** CRLF became LF in part files, which would corrupt binary output.

**Cause.** Lines were stripped of their endings, and an LF added.

**Fix.** A part file gets the bytes as they were written.

**Cost.** A last line with no ending is no longer given one.

**Attacked.** By running reducers that wrote gzip, CRLF, bare CRs, NULs, blank lines, a byte-order mark, bytes that are
not UTF-8, and nothing. Each part file equalled the command's output in a shell. One that wrote 70 MB with no line feed
failed, and said so.
