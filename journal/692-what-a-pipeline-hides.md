# 692. What a pipeline hides

A shell reports only its last command's status. Two losses could still hide behind that. The options that lost were weighed, not built.

**[A killed member, where `ptrace` is forbidden](bugs/programs-killed-member-without-ptrace.md).** `pipefail` would fail every `grep` that matches nothing, and does not reach a
script's own shell. Shells differ in whether they print "Killed". So the node refuses the task, unless its operator gives `--allow-untraced-commands`.

**[A cleaner that takes a task's own temporary file](bugs/programs-cleaner-drops-records.md).**

| Option | Trouble |
| --- | --- |
| `inotify` | It does not say who deleted the file, and `sort` deletes its own. |
| A private `tmpfs` | It needs namespaces, and puts large temporary files in memory. |
| Trace every `open` | It stops the command at each call, and programs look for absent files all the time. |
| **Run again a task that changed its folder, and reported a missing file** | It misses a command that discards its errors. |
