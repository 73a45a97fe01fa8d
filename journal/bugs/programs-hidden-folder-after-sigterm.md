# A command with no cluster leaves its output's hidden folder when it is terminated

- **Status:** fixed
- **Class:** 5
- **Reported as:** tables (seen once)
- **Found by:** the author of the `tables` report on `96875c7`
- **Tests:** `tests/programs/test_output_contents.py::test_a_command_with_no_cluster_leaves_no_hidden_folder_when_it_is_terminated`

**How it showed.** After SIGTERM, `mapreduce --output` left `.out.TAG` beside its target.

**Cause.** The process exits at once, and its private cluster with it, so nobody was left to clean up.

**Fix.** The command's exit removes the staging folders on disk of its own jobs. It renames each first, so that a
half-deleted one cannot be published.

**Cost.** None.

**Attacked.** SIGINT and SIGTERM during the reducer left nothing. [SIGHUP](clients-hang-up-unheard.md) left the folder.
SIGQUIT and SIGKILL run no clean-up.
