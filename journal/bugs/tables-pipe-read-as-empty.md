# A pipe is read as an empty file

- **Status:** fixed
- **Class:** 2
- **Reported as:** tables 13
- **Found by:** the author of the `tables` report on `96875c7`
- **Tests:** `tests/sql/test_file_values.py::test_a_pipe_is_not_read_as_an_empty_file`

**How it showed.** `seq 5 | firstlight mapreduce --input /dev/stdin` counted no lines.

**Cause.** Whatever was no folder was taken for a file, here of size 0. Inside a folder it was left out.

**Fix.** A pipe, socket or device is refused by name, also inside a folder.

**Cost.** None.

**Attacked.** A named pipe and a link to `/dev/null` in a folder, and `<(seq 5)`, were refused. `/dev/stdin` redirected
from a file was read.
