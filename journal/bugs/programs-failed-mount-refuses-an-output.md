# An `--output` is refused for good while `stat` fails for the allowed folder itself

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** the tester who attacked [that fix](programs-failed-stat-refuses-an-output.md)
- **Tests:** `tests/faults/test_failed_stats.py::test_an_output_outlives_failed_stats_of_the_allowed_folder`

**How it showed.** While `statx` gave `EIO` for the folder that `--allow-output` names and for all below it, a submit with a good output
was told that "--allow-output lets jobs write only below" that very folder. A fault must give 503 (P33). Nothing was lost or written.

**Cause.** `AllowedOutputs::admit` first looks for the nearest folder that it can resolve, and passes over every error. That folder is then
above the allowed one.

**Fix.** Such an error is a temporary failure if the path, as it is written, lies in an allowed folder.

**Cost.** None.

**Attacked.** A tester ran the test and read the change. Nothing was found, and no other fault was tried.
