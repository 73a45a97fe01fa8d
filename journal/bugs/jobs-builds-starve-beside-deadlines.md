# A sample's build can take a minute beside queries that refresh often

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** the fault test
- **Tests:** `crates/protocol/src/scheduling/tests.rs::opening_takes_all_but_the_floors`, `tests/faults/test_faults.py::test_every_promise_holds_while_a_streams_sample_follows_it`

**How it showed.** The fault test failed with "the sample was extended less than twice". One build of a tiny table had
run for 60 s.

**Cause.** [The new order of work](jobs-late-job-takes-the-node.md) gives three quarters of the background to answers
that are due. Builds have no deadlines, so their sixteenth became a sixteenth of the last quarter. And all builds shared
one account, so a single step that took a second, such as a slow write, held up every build until each user had had 15 s.

**Fix.** While deadlines take their share, a build's time weighs three times a user's, and not fifteen. That alone was
not enough: the test still failed one run of two. So a build is also *brief* for its first 2 s of a node's time, and the
brief ones together count as one user. On three cores, the test's run then had 5 to 8 extensions, where it had had 2, and
96875c7 had 8. A change that made the test strike for longer was refused by its second reader, and the test is as it was.

**Cost.** While small builds run, the jobs that have a usable estimate share the node with one more user. Beside a long
build and one user, that user's work with no deadline gets 3/16 of the background, and not 15/64.

**Attacked.** An analyst can start builds at will, by asking for a stream's sample. So the run queue was given an endless
supply: 4 or 40 at once, of 1 to 6,400 steps of 5 ms to 1 s, beside plain jobs, new ones and answers that are due. It held.
The brief builds together never had more than one user's share, and the long ones added only their own small part. Due
answers kept their three quarters, and new queries 88% or more. So the worst that an analyst can do is to count as two
users, of which one only builds samples. One limit remains: *brief* is measured in elapsed time, so slow writes use it up.
On one thread beside a busy user, a tiny build with four steps of 0.5 s takes 4 to 15 s, where it took 33, but with four
of 1 s it takes 36 to 45 s, where it took 65. No real cluster was attacked.
