# An output named `_SUCCESS` stops everybody's outputs for good

- **Status:** fixed
- **Class:** 4
- **Reported as:** security 11
- **Found by:** the author of the `security` report on `96875c7`
- **Tests:** `tests/api/test_overreach.py::test_an_output_cannot_close_the_allowed_folder_to_everybody`

**How it showed.** After one such job, every output was refused as lying inside a finished one.

**Cause.** A folder of that name was taken for the marker of the allowed folder.

**Fix.** No part of an output's path below the allowed place may have that name, on a disk or in an object store, and
only a file counts as a marker.

**Cost.** None.

**Attacked.** By running, on a disk only. Other spellings, with dots, slashes, escapes, a NUL and `file://`, closed the folder to nobody.
