# A job can crawl for minutes on a node that other jobs keep busy, with late refreshes, while the other nodes are idle

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** the fault test
- **Tests:** `crates/sim/tests/stories/overload.rs::a_jobs_last_maps_do_not_wait_a_minute_for_a_busy_node_while_the_others_are_idle`, `crates/node/src/scheduler/pool.rs::a_preempted_task_does_not_run_other_jobs_on_its_permit`, `crates/node/src/scheduler/pool.rs::a_preempted_task_that_only_yields_still_makes_way_for_a_new_query`

**How it showed.** In three runs of the stream's fault test that were short of processor time, a job with large state passed
that test's 120 s. Four nodes had mapped their parts within a minute. The fifth then mapped about one chunk for each refresh,
and refreshes came 2 to 17 s apart, and once 100 s. In a fourth run, with samples and no stream, a blocking job took over
four minutes; that one was not traced. No answer was wrong.

**Cause.** Traced by logging every work item in the brokers' fault test on two cores. There were two. The continuous queries,
which were suspected, were not the cause: a user's program has threads of its own.

- A preempted merge that yielded ran other jobs' foreground work on its own permit. That blocked the node's one compute thread
  for 17 s, in which no answer in the background got any time. The 17 s were then charged to the fair shares, so that afterwards
  a job got little but the one chunk that each refresh claims by deadline.
- With that mended, the node that hosts every single reducer was still overloaded, and gave one job a chunk for each refresh
  while four nodes had finished. Time in a queue does not make a straggler, so no speculative run started.

**Fix.** A preempted thread runs only quick tasks when it yields, and gives back its permit once its quantum is over.
And once a batch job past its ramp-up has unfinished maps on only one
node, they are judged by the wall clock: after 30 s, times the cluster's stretch, the other nodes run them too if that would be
much quicker.

**Tried.** A first form needed only most nodes to be idle, and ignored the stretch. It started useless runs in
`test_a_rush_on_nodes_that_share_one_core_moves_and_repeats_nothing` on a contended core, so it was narrowed. Maps that are left on
two or more busy nodes therefore still wait for them.

**Cost.** Such a job maps the busy node's uncommitted chunks twice. Until then an overloaded node can still make refreshes late.
The speculative run has been shown in the simulator, and not in the fault test.

**Attacked.** Reading found a new bug in the first form of the fix. An ordinary merge yields but makes no budget check, so once its
thread had been preempted it kept the permit to its end, and a new query waited for that. The yield now makes the check. Its test
has not been run without that line. The rush on one core moved and repeated nothing, on a contended core and a lightly optimised
build, and 30,000 seeds of the simulator passed.

Another reader ran three large merges and sorts on one thread, while 31 small queries came and other merges were cancelled. Every answer was right, and no
small query took over 0.3 s. That run does not show that a merge was preempted.
