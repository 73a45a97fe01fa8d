# Python's `files=` keeps only the last of the files that have one name

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the tester of clients and connectors, by reading
- **Tests:** `tests/programs/test_programs.py::test_files_of_one_name_are_refused`

**How it showed.** Of `a/rates.csv` and `b/rates.csv`, only the second was sent, with no error. A file could also replace the job's own module.

**Cause.** The files were gathered in a dict by their base names. The command has always refused this.

**Fix.** Python refuses it too, unless the contents are the same.

**Cost.** None.

**Attacked.** A tester reran the test, and read the change and how a job gathers its own files. Nothing was found.
