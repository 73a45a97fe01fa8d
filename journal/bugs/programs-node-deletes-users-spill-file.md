# A node deletes a file in `spills` that it did not make, if its name ends in `.spill`

- **Status:** fixed
- **Class:** 1
- **Reported as:** new
- **Found by:** the reviewer who attacked [another fix](programs-node-deletes-users-folder.md)
- **Tests:** `tests/programs/test_program_values.py::test_a_node_does_not_delete_files_that_it_did_not_make`

**How it showed.** `firstlight node --dir X` removed the user's `X/spills/my.spill`.

**Cause.** It knew a dead process's spills by their extension alone.

**Fix.** The rest of the name must be a number too, as in every spill.

**Cost.** None.

**Attacked.** By killing a node in mid-spill, and adding `my.spill`, `.spill`, `-1.spill`, `1.2.spill` and `7.txt`. Its
next start deleted all its own spills, and none of those. A user's `7.spill` in that folder would still go: a spill has
no header, so nothing tells such a file from one that an earlier build left.
