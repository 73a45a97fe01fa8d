# `stream recover` accepts a folder that lacks `window-numbers/`, and windows' numbers are then used twice

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** a tester of the operator's tools
- **Tests:** `tests/faults/test_partial_copies.py::test_a_recovery_before_the_last_of_the_folder_has_come_uses_no_number_twice`

**How it showed.** The command was run just before the move of the folder had ended, and `window-numbers/` comes last in the order of keys. It succeeded, though
[the guide](../../docs/recovery.md#if-etcd-is-lost-or-restored), which does ask for the whole folder first, says that it names what is missing. It was run again once all was there.
The named query's next window still had `seq` 1, which readers had had for another window.

**Cause.** No checkpoint says which names have numbers reserved, so an empty listing passes (`storage/src/streams/window_numbers.rs`). A repeat of `Streams::recover`
returns before `prepare`.

**Fix.** Each reservation has a twin below `checkpoints/`, which comes before the files that a recovery demands. A repeat of `stream recover` reads the reservations again.
A list of names in the checkpoint would not do, since a name may be newer than the last one. A folder that an earlier release wrote has no twins, and needs the repeat.

**Cost.** One more write for each thousand windows.
