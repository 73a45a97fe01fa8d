# A link that starts to loop holds a table's exact answers for ever

- **Status:** fixed
- **Class:** 3
- **Reported as:** tables (by reading)
- **Found by:** the author of the `tables` report on `96875c7`
- **Tests:** `crates/storage/src/tables/files.rs::only_faults_of_the_file_itself_are_permanent`

**How it showed.** By reading: the check of a table's files retries a transient error without end.

**Cause.** `ELOOP` counted as a fault of one node, although every node would get it.

**Fix.** It is permanent, and names the file. `EIO` stays transient, since it is a fault of the disk or the mount: the
answer is late until that heals or the job is cancelled.

**Attacked.** By running: a file, a subfolder and the table's folder each became a loop, and a file became a named pipe.
Each query failed at once and named the file. A new link that loops gave the answer with a warning.

**Cost.** None.
