# An output with a very long path holds a thread for many minutes

- **Status:** fixed
- **Class:** 4
- **Reported as:** new
- **Found by:** the reviewer who attacked [another fix](security-refusals-show-files.md)
- **Tests:** `tests/api/test_overreach.py::test_an_output_with_a_very_long_path_is_refused_before_it_is_walked`

**How it showed.** An analyst's `output` of 100,000 folders took 5 s to refuse. One of 300,000 had no reply in 30 s, and a body has room
for a million.

**Cause.** [To refuse every outside path alike](security-refusals-show-files.md), each folder above the target is looked up by its whole path.

**Fix.** A path of over 4,096 bytes, which Linux would not open, is refused first.

**Cost.** None.

**Attacked.** By running, on a disk only. Paths of 4,096 bytes and 2,000 folders were refused at once, inside the allowed place and outside
it. One of 4,000 bytes was written, in 14 s, and harmed no node.
