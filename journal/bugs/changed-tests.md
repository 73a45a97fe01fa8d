# Tests that were changed

Each existing test whose expectation or limit has changed since 96875c7, why it was wrong, and what its second reader found.

- `tests/streams/test_senders.py::test_a_send_that_fails_midway_says_what_it_stored`: `pytest.raises` in place of `try`, so it now also fails if the send does not raise. Second reader: stricter.
- `tests/api/test_terminal.py::test_an_error_does_not_pass_a_records_escapes_to_the_terminal`: runs on the plain harness with the administrator's token, and also demands that the value is quoted. Second reader: stricter.
- `tests/api/test_early_endings.py::test_the_command_fails_if_someone_else_cancels_its_job` and `tests/api/test_stale_tables.py`: waiting for the job to start, and for the command, uses the harness's timeouts. What they assert is unchanged. Second reader: as strict.
- `tests/external/test_store_overload.py::test_a_warm_cluster_answers_with_the_store_down_and_what_needs_the_store_waits`: also demands the warning on the unchecked estimate. Second reader: stricter.
- `crates/sim/tests/stories/stages.rs::estimates_take_at_most_a_third_of_a_long_job`: its stages took 6 s, so it demanded 18 s between refreshes, against the promise. It keeps its bounds with stages of 1.5 s, and a new story demands under 10 s, and some mapping, with the old 6 s. Second reader: agreed. The old story cannot hold together with the 10 s, and the two new ones pin both sides.
- `crates/node/src/scheduler/run_queue/tests.rs::a_stream_of_new_queries_leaves_half_the_time_to_a_job_that_is_overdue`: it demanded that a third job get nothing, which was the bug. It now demands exact shares of 44, 50 and 6. Second reader: agreed. The foreground keeps exactly its half, and the shares are still exact.
- `crates/protocol/src/coordinator/termination.rs::a_successor_stops_only_once_it_has_an_estimate_of_its_own`: it demanded that a cut with no answer keep a cancelled job running. It still demands that a successor try first. The simulator's client now reads a `stopped` with no estimate as the node sends it, with the stored cut's coverage, and `RisingCoverage` still judges that. Second reader: the unit test is right, but the simulator had been loosened: any stop with no rows passed, even by a successor that never tried. It now passes only if the scenario gives the stored cut no answer. 40,000 seeds hold.
- `tests/faults/chaos/targeting.py::frozen_at_final_commit`: it polled for a result's folder and then raced the commit, and on a busy machine always lost. The kernel now stops the coordinator as it creates the result's file, which is the same moment. The check that the job is uncommitted is unchanged. Second reader: agreed. The moment is the same, and a strike counts only if the job is still uncommitted.
- `tests/faults/test_limits.py::test_a_dead_reducer_is_rebuilt_with_a_fetch_for_each_node_and_little_mapping`: now `measured`, with its limits unchanged. It demands that no live node be silent for 3 s, which a machine at eight times its cores cannot give. Second reader: the mark alone was no fix. [A cause of the lost lease](jobs-live-node-loses-its-lease.md) is now fixed. The mark may stay, since the limits are the same.
- `tests/sql/slt/unlike_duckdb.slt`: two records are gone, which required that an alias hide a column in `ORDER BY id + 0`, and that `*` move a `USING` column. Both were wrong answers. `joins.slt` and `test_row_order.py` require DuckDB's answers to the same queries. Second reader: agreed; DuckDB gives the new answers to both.
- `tests/sql/test_row_order.py`, `test_subqueries.py`, `test_values.py`: the audit's cases run on the suite's four nodes, not on three of their own. In the first two, a refusal no longer passes, and most cases also run in stages. Second reader: the first two are stricter than the audit's.
- `crates/storage/src/tables/tests/text.rs::a_header_is_told_from_a_record`: two cases expected NULL for a declared column that no header has, which hides a misspelling. They moved to `a_declared_column_must_be_in_some_header`, which asserts the refusal, and then the same NULLs once another file has the column. Second reader: agreed. A column of NULLs for a name that no file has was a wrong answer, and the old rows are still asserted.
- `crates/storage/src/tables/tests/splitting.rs::tiny_blocks_of_awkward_text_hold_every_record_once`: a quoted empty field is expected as the empty string, which Spark and DuckDB mean by it. Same seeds and texts, and it now tells the two apart. Second reader: agreed. It is stricter, and the random draws keep their order.
- `crates/storage/src/tables/tests/folders.rs::the_version_follows_the_files_and_the_bytes_hold_the_whole_index` names encoding 5, and `crates/storage/src/output/tests.rs::a_target_that_is_taken_meanwhile_is_never_replaced` expects the same message as `Publication::Taken`. Nothing else in them changed. Second reader: agreed. Neither is looser.
- `crates/storage/src/tables/tests/refreshing.rs::text_is_refreshed_too_and_a_copied_header_is_not_reused`: it took the first line of a later file for the header of an earlier one with none, which is the guess that drops records. It now asserts the refusal, and then makes the same comparison with a header in front, and checks the names too. Second reader: agreed. A later header says nothing of the order of an earlier file's fields, and the refresh is still compared with a fresh index.
- `tests/api/test_result.py::test_a_large_result_that_is_damaged_breaks_off`: its helper looks for the rows below `rows/JOB`, where they now are. It still cuts the object that holds them in half, and demands the same. Second reader: only the path differs; as strict.
- `tests/faults/test_large_values.py::test_a_job_whose_error_quotes_a_long_value_fails`: as brought in, it also accepted a refusal of the submit. It now demands that the job fails, which is stricter. Second reader: stricter.
- `tests/faults/test_fair_shares.py::test_one_users_planning_does_not_stop_all_mapping`: it follows the job with the project's own client, with the same load and the same 20 s. Second reader: the same load and limit; as strict.
- `tests/faults/test_stream_damage.py::test_one_damaged_batch_in_the_log_does_not_take_the_later_ones_with_it`: waits its 15 s for the rows themselves, not for the stream's counts, which leave out salvaged records; and also demands the note of the loss. Second reader: stricter, and the original passes too.
- `tests/faults/test_stream_damage.py::test_a_damaged_page_of_decisions_does_not_silently_stop_a_stream_for_ever`: gains a case with both copies damaged, and checks the warning. Second reader: stricter, and the original passes too.
- `tests/sql/test_estimates.py` (every user of `assert_honest`): a usable and a stopped answer are no longer required from blocks, where a few unread ones could hold much of a small group. They are required from a sample of the same table instead (from blocks still, for twenty inflated blocks), in at least one run. The gate on all three answers from blocks stays, and now also judges the worst cell. Second reader: the move is right, but one run in 40 was looser than the 20 that were needed. It needs 20 again, for both answers. Twenty inflated blocks get 120 tries for those, not 40: a job with groups may now stop only past 78% of that table, and about a third give no estimate so late.
- `tests/sql/test_estimates.py::test_until_error_stops_with_intervals_that_tight`: the table has a sample, since blocks rule out a missing group only at 31%. Its limits are the same. Second reader: as strict.
- `tests/api/test_api.py::test_options_go_by_their_names`, `tests/api/test_basis.py` (`BY_BLOCKS`), `tests/external/test_store_overload.py::test_a_warm_cluster_answers_with_the_store_down_and_what_needs_the_store_waits`: the job that stops from blocks has no `GROUP BY`, for the same reason. In `test_python.py` and `test_postgres.py` it has a cheaper filter. No assertion changed. Second reader: as strict; none of them is about groups from blocks.
- `tests/sql/test_staged_samples.py::test_each_branch_of_a_union_is_scaled_by_its_own_coverage`: the limit of 0.8 is on the sampled branch's own share, which is what coverage was. Second reader: as strict.
- `crates/estimator/src/tests/gate.rs` (independent rows, drift, rare events, days) and `rows.rs` (60 mixed groups): the demands that small groups be usable from blocks moved to `small_groups_are_usable_from_a_sample_of_200_000_rows`. Blocks must make one group usable, and take over for two. Every honesty gate stays, and Pareto 0.5 has its 40 groups again. The job that must wait for a key in the index is judged when it is usable, which is sooner than when it stops. Second reader: the old demands were on the median of many seeds, and the moved one was on a single sample. It is now on the median of nine.
- `crates/estimator/src/tests` (the cases with no bounds, and `an_outlier_among_the_unobserved_blocks_widens_the_interval`): they demanded intervals where nothing bounds a value. One test now demands that there be none, and no stop. Second reader: right: with no bound, no interval is honest.
- `crates/estimator/src/tests/cases.rs`, `crates/sql/src/tests/{early,proportions,unknowns}.rs`: the same verdicts are asked at later cuts, where unread blocks allow them. A zero rate leaves room for three blocks, not three rows. The precision that rises is a count's. The threshold that must be undecided is 40 rows away, not 100. An outlier is filtered out by `<`, which bounds can prove, not by `%`. Second reader: the old cuts asked for intervals that one unread block could break. Each verdict is still demanded both ways.
- `tests/api/test_stored_answers.py::test_a_finished_answer_outlives_the_tables_sample`: reads the events over HTTP, with no retry and the same 20 s, and adds a job with a receipt. Second reader: as strict; the same rows are demanded, with no retry.
- `tests/streams/test_failed_windows.py::test_a_continuous_query_outlives_another_users_large_job`: both jobs are one user's, which the budget does not look at. The ceiling of 1 GiB is checked against the node's peak, and no window may have an error. Second reader: it lacked the original's demand that more windows come, which is restored.
- `tests/sql/slt/unlike_duckdb.slt`: seven records pinned values that DuckDB and PostgreSQL both call wrong (`1e300::FLOAT`, an offset in a `TIMESTAMP`, the hours of a difference, `$0`, NULL in `list_has_any` and after `||`, a NULL inside a list under `DESC`, slashes in a date and a fraction of a month). Each now has the right value, or has moved to `test_values.py` or `test_conversions.py`, which compare it with DuckDB's. Second reader: the old values were wrong, and the two that moved are checked as strictly. `[1] || NULL` now has PostgreSQL's value, where DuckDB gives NULL; the old one was neither's.
- `tests/faults/test_cancellation.py::test_a_statement_that_ends_one_node_is_refused_by_the_others`: it waited for the statement to get its node killed, which no longer happens, since the node stops the thread and restarts itself. The test now kills the node at that point, and demands the same refusals of all three. Second reader: the old wait could no longer end, and the refusals demanded are the same; as strict.
- `tests/streams/test_ingest_memory.py::test_a_node_stays_within_its_memory_however_many_records_it_has_taken`: also holds the node's peak to the same 160 MiB. A look after each 5 million records caught a spike only by luck. Second reader: stricter, and sound: the budget is for all times.
- `tests/audit/streams/check.py`, "P50 the windows' table equals them": expected no row for a failed window, which would show it as an empty one. It now demands exactly one, of nulls and with the event's error, and all other rows as before. Second reader: right, since no client may show a failed window as an empty one; every row is still compared, and a table that lacks the row or the column fails.
- `tests/sql/test_fuzz.py`: also runs seed 770004, whose sampled text table is tiny. Second reader: the check of its coverage is the old one, with the old limits; the engine was mended (estimates-text-coverage.md).
- `tests/support/oracle.py`: DuckDB now reads a quoted empty CSV field as the empty string, which is what the fuzzer wrote there and what Firstlight now reads. Before, both read it as NULL. Second reader: agreed. It now tells the two apart; seeds 770013 and 770014 agree again.
- `tests/sql/test_staged_samples.py::test_each_branch_of_a_union_is_scaled_by_its_own_coverage`: the cases with no sample are now `measured`, with their limits unchanged. Their bound on the first interval's coverage measures how long a cut takes against the mapping that goes on meanwhile, and 2 of 72 missed it on a saturated machine. Some missed it on quiet cores too, since the whole job lasted about a second, so its filter now costs seven times as much. The bound is the same, and holds more estimates to their 10%. Second reader: accepted. The 0.8 is there so that a missing scale factor shows, and no promise bounds the coverage of a first interval in a job of one second. Every bound is unchanged, and the deadline itself has an open entry and `test_union_first_estimate.py`.
- `tests/faults/chaos/checks.py::one_history`: when a `stopped` is compared with the estimate of the same `seq`, its `reason` and its warning that the files were not yet checked are left out, as its `type` always was. Both are new, and tell of the ending, which no estimate can foresee, so the old check failed for every cancelled job. Every field that was compared before still is, as is any other warning, and all copies of the ending must still agree in full. `test_fault_checks.py` has three new corruptions to show it. Second reader: as strict; three new doctored records show that a changed estimate, warning or reason is still caught.
- `tests/faults/test_changing_members.py::test_a_reader_of_windows_carries_on_at_a_node_that_joined_after_it_started`: its second record is dated 8 s ahead, since a send that took 2 s on a busy machine would rightly have been late. The wait for the reader, which begins once the window is published, is unchanged. Second reader: as strict; a late record is not what this test is about.
- `tests/external/test_store_overload.py::test_a_warm_cluster_answers_with_the_store_down_and_what_needs_the_store_waits`: the job that must stop has a costly filter that passes every row. It read up to 70% of the table between two estimates, so it could reach its last cut, which the next query of the test now covers. No assertion changed. Second reader: the workload changed, but the old one raced its own last cut; every assertion stands.
- `tests/external/test_store_overload.py::test_a_warm_cluster_answers_with_the_store_down_and_what_needs_the_store_waits`: also demands that the job with `GROUP BY` stops, as at 96875c7, even when it reads every block. Taking that job out hid a hang, which is now fixed. Second reader: stricter.
- `tests/faults/test_job_endings.py::test_a_cancelled_job_stops_after_its_coordinator_has_died`: also demands that the `stopped` does not give an estimate's `seq` to other rows. Second reader: stricter.
- `tests/sql/test_key_samples.py::test_a_distinct_count_that_is_too_large_for_a_list_is_scaled_by_all_the_levels`: its job is usable at 6%, and nothing promises another estimate before the exact answer, so it failed now and then for lack of one to judge. It now judges the first run that has an estimate on the whole sample, by the same 2%. Second reader: as strict; it runs again only for want of an estimate, and never after a wrong one.
- `tests/audit` (a union's coverage counts `whole_rows`; a window has an `error` just when DuckDB fails too; the windows' table). Second reader: the contract asks for all three, and the table's check is as strict as before. The other two each had a gap, now closed. For `union_self` the checker believed any `whole_rows` up to the table's size, and then judged coverage by it; it now demands the exact number. A failed window could have had `rows: []`, and a good one an empty `error`; neither passes now. Another second reader, of 7b3d6d6: both are stricter, and are what P62 and P63 say. Whatever failed before still fails, and a `union_self` whose plan lacks `also_whole` is now checked too. Both pass on the third audit's records.
- `tests/audit/streams/check.py`: of two notes of the same bytes it reads the first, in which `--corrupt` plants its errors. No verdict on a true record can change. Second reader: as strict. Notes with one digest have the same bytes, and readers whose bytes differ still fail P7.
- `test_a_streams_records_can_be_salvaged_once_each_after_etcd_is_lost`, now in `tests/faults/test_stream_recovery.py`: it followed the guide's old advice, to read the folder as a table, which cannot hold a record that is only in the log. It now really deletes the metadata and follows the new advice, with the same fault and the same expected rows. `tests/api/test_openapi.py` also calls the new route. Second reader: stricter, since the metadata is really gone and the command is repeated; the other only gains a request, as does `tests/api/test_access.py`. `test_a_misdated_first_batch_that_is_alone_makes_no_backfill_late` only lost its mark.
- `tests/faults/test_large_values.py::test_a_program_that_kills_nodes_does_not_kill_them_after_every_restart[kills_its_grandparent]`: it was an expected failure. It must now pass, but is skipped on a kernel that cannot scope signals. Second reader: stricter where it runs. What it no longer shows on old kernels now has an open entry, and an expected failure that hides Landlock.
- `tests/faults/test_runaway_threads.py::test_a_user_loses_first_the_functions_of_a_runaway_query_and_then_every_query`: it demanded that a comment hide a call, and that a user lose every query, both of which were faults. Two tests replace it, and still demand each refusal of a costly call. Second reader: right; both demands were themselves bugs, and the two new tests pin the rule that replaced them.
- `crates/storage/src/tables/tests/parquet.rs`: the loose upper bound of a block that holds a NaN is now expected to be infinite, and not the greatest of its numbers. That finite bound was the bug. The bounds that queries skip by are expected as before. Second reader: as strict; it still demands one exact value.
- `tests/sql/test_csv.py::test_the_first_line_of_a_lone_file_is_not_guessed_wrongly`: three of its four files are now refused, and have moved to `test_what_cannot_be_told_is_refused_with_the_option_that_settles_it`, which is stricter. Each is replaced by a file of the same kind that is still misread. Second reader: as strict; the moved files must now be refused and then read rightly, and the open bug keeps all four kinds.
- `tests/support/promises.py` and `tests/audit/batch/oracle.py`: a plan may have `branches`. Each must tile its table's files, coverage must count the blocks of all, and an answer is recomputed with each branch's own blocks. A plan with no `branches` is checked as before. `test_union_scans.py` doctors four records to show that faults in a branch are caught. Second reader: as strict. A plan with no `branches` meets the same checks, and one with them meets each check for every branch. Both checkers pair branches with tables by their order in the text, so they would wrongly fail a query from which the planner drops a branch; no test has one.
- `tests/sql/test_union_scans.py::test_a_union_of_aggregates_keeps_the_order_of_its_branches`: its large branches have a costly filter, since plain ones are now read whole. It asserts the same. Second reader: as strict.
- `crates/node/src/scheduler/run_queue/tests.rs::upkeep_gives_way_to_users_but_does_not_starve`, `upkeep_keeps_its_share_beside_answers_that_go_by_deadline`: their build has already had 2 s, since a brief one now has a user's share. The counts that they demand are the same. Second reader: as strict for long builds. One or both fail if a long build weighs as a user, if its weight beside deadlines is 1 or 15, or if it stays brief for 3 s. What they no longer demand of a build's first 2 s is a change of policy, which is documented, and which `brief_builds_together_get_one_users_share` pins exactly.
- `crates/node/src/scheduler/run_queue/tests.rs::run_costing`: it took a chunk from a job that had none left. That panics in a debug build, and in a release build it wrapped, so `work_that_goes_on_after_the_last_chunk_stops_counting_as_nearly_done` passed even without the rule that it is named for. The count now stays at zero, and without the rule the test fails, with 10 for 30. No assertion changed. Second reader: stricter.
- `tests/faults/test_waits_around_faults.py::test_a_client_on_the_smaller_side_of_a_partition_is_refreshed_in_time`: gains two cases that are expected to fail. The other four take the same steps as before. Second reader: as strict.
- `tests/sql/test_conversions.py::test_the_text_of_a_records_time_finds_it_or_is_refused`: it demanded a refusal of queries that 96875c7 answered rightly. It now demands that they find the record, and the refusal only for a union with a Parquet file. Second reader: stricter, as each answer is pinned, for both kinds of time.
- `tests/sql/test_postgres_dialect.py::test_a_column_cast_to_numeric_keeps_its_digits`, and `test_subquery_sees_the_sign_of_an_outer_zero` and `test_subquery_is_answered_wherever_it_stands` in `tests/sql/test_subqueries.py`: these were expected to fail. Each keeps its case and gains others. The first no longer accepts an error, and the last two also run in stages. Second reader: all three are stricter, and none depends on timing.
- `tests/faults/test_faults.py` (`chaos/nemesis.py`): a run must show that a job changed its coordinator, but no fault of the brokers is sure to cause that. One restarts every node, and a job's next coordinator can then have the name of its last, so `[brokers]` once failed with every promise kept. A run that lacks such a mark now gets up to three more faults that are aimed at it, as a fault that missed already did. Every earlier fault, limit, seed and check is the same, and a run that still lacks the mark still fails. Second reader: every check of a promise is as strict. A run of `pause_sequencer` alone got one more fault, and with it the mark.
- `tests/faults/test_faults.py`: now `measured`, so each run has four cores of its own, where `make chaos` gives it two or four. Its faults, load, seed, limits and checks are unchanged. A run gives a job 120 s, and beside all the other tests one failed for [an open bug](jobs-last-maps-wait-for-a-busy-node.md), as it still can. Second reader: the conditions are gentler, and the change follows a failure. Accepted, since that load was never part of the test's workload. Giving each run more cores was tried too. Another reader found that less strict, and it was undone.
- `make test-measured` runs half as many tests at once, each on its four cores as before. With all 32 cores in use, a virtual machine was denied 10 to 33% of its time, and three runs of the fault test and [the test of 80 analysts](jobs-refresh-is-late-when-time-is-stolen.md) failed. With half of them idle it was denied 3 to 4%. The stage will take up to twice as long. Second reader: accepted, since each test keeps its own cores.
- `tests/streams/test_watermarks.py::test_a_misdated_first_batch_that_a_pause_follows_makes_no_backfill_late`: it was an expected failure, and paused until there was a watermark, which now never comes. It pauses for 8 s, demands that none comes, and also runs on one partition. Second reader: stricter. The pause outlasts both old waits, and a slow machine cannot fail it.
- `tests/streams/test_watermarks.py::test_a_lone_first_batch_is_believed_if_too_few_contradict_it`: its stream has the default `--idle`, and not an hour. With an hour it demanded [the bug](windows-lone-misdated-first-batch.md) for a backfill that pauses after its first batch. The assertion is the same. Second reader: as strict for the default, and the verdict is the same however long the sender takes. What happens with an hour changed on purpose, and the sequencer's test holds that.
- `crates/protocol/src/sequencer/tests/watermarks.rs::a_first_record_moves_no_watermark_until_the_other_partitions_have_shown_theirs`: it demanded that a first record be believed once the other partitions were seen to be empty, which was the same bug. It now demands no watermark there, and the old one beside a partition that agrees. Second reader: as strict; each case pins the front.
- `crates/protocol/src/sequencer/tests/mod.rs`: its driver searches for an overdue batch's key, as the node's does. The decisions of the fixture in `crates/storage/src/streams/tests.rs` have a key each. No assertion changed. Second reader: as strict, and the driver's search is the node's.
- `tests/sql/test_csv.py::test_the_first_line_of_a_lone_file_is_not_guessed_wrongly`: its header of three numbers is now refused, and has moved to `test_what_cannot_be_told_is_refused_with_the_option_that_settles_it`. A header of two, which is still misread, takes its place. Second reader: stricter for the file that moved. The reader narrowed the refusals and chose the new case, so that part has had no other.
- `tests/audit/batch/statements.py`: the cancel of a hostile job is repeated until a node answers or the run's deadline passes, as every other cancel is. It gave up after ten tries in a second, so a job that was accepted just before all nodes were killed rightly ran on, and was then reported under P22, P30 and P65. No check has changed. Second reader: as strict. Only silence, 429 and 503 are retried, the run's deadline ends the loop, and each reply is still recorded and checked, so a job that outlives an accepted cancel is still reported. Read, and not run.
- `tests/sql/test_conversions.py::test_the_text_of_a_records_time_is_that_time_outside_comparisons`: it no longer accepts a refusal. It, `test_coalesce_takes_text_for_a_time_in_a_select_list`, `test_using_column_of_a_subquery_without_an_alias_can_be_filtered`, `test_subquery_is_answered_through_an_alias`, `test_nanoseconds_are_joined_with_a_column_that_has_a_far_date` and `test_any_float_can_be_cast_to_numeric` lose their marks, keep their cases and gain others. Second reader: all are stricter, and none depends on timing.
- `tests/sql/test_postgres_dialect.py::test_a_cast_to_numeric_fails_rather_than_round`: its three values now fit, and have moved to `test_any_float_can_be_cast_to_numeric`, which demands every digit. Each is replaced by a value of the same kind beyond the new limits. Second reader: as strict. The old values must now be exact, and the new ones must fail.
- `tests/faults/test_limits.py::test_a_single_reducer_with_large_state_is_moved_off_a_slow_node`: its query also hashes each group four times. The old one demanded a move that the design rightly omits on a machine so fast that no answer is later than the state would take to rebuild, about 5 s. Evaluating now takes the slow node over a minute, so a move is due on any machine. It is also `measured`, since a node counts as starved only at four times the others' slowdown, which an overloaded machine raises. The node is slowed once the client has its `started`, since attaching raced the job's first write and could get a 503. The slowdown of 20, the state, the checks of the answers and the demand for a move are those of 96875c7; for one commit that demand had been an expected failure. [The node's slowdown was misread too](jobs-reducer-stays-on-a-slow-node.md), and that is fixed. Second reader: the demand and the checks of the answers are as strict. The workload is heavier, so a move is easier to earn, and nothing now demands one for the old query, which a quiet machine rightly finished without it. It passed 24 times of 24 on quiet cores with an optimised build.
- `tests/faults/test_waits_around_faults.py::test_a_client_on_the_smaller_side_of_a_partition_is_refreshed_in_time`: the cases `busy` and `http` only lost their marks. Second reader: stricter, and both pass on quiet cores.
- `tests/sql/test_unseen_blocks.py::test_a_nan_in_a_table_with_too_many_floats_to_read_at_once_leaves_no_finite_interval`: it was an expected failure, and must now pass. Nothing else changed. Second reader: as strict.
- `tests/faults/test_large_values.py::test_a_command_cannot_kill_its_node_on_a_kernel_without_landlock`: it was an expected failure, which watched one node for 60 s. It now waits for the same mapper's job to finish, on two nodes, and adds six other calls. Second reader: stricter, but it left out the ids of threads, for which there is now an expected failure.
- `tests/sql/test_subquery_first_estimate.py::test_a_query_of_a_scalar_subquery_has_early_answers`: its case `subquery` was an expected failure, and must now pass. The new case `two` is expected to fail. Second reader: stricter.
- `tests/faults/test_limits.py::test_state_that_cannot_fit_fails_with_the_cause_and_harms_no_other_job`: the job that must succeed afterwards now reads half of the table. Its state has a record of each block, as at 96875c7, which for all 8,000 is 0.95 MB, and about twice that in a merge. With no disk the nodes have about 2 MB for state, so it once failed with 1.95 MB of its own, 90 s after all of the first job's state had been freed. The first job, the budgets and the demand that every byte is freed are unchanged. Second reader, by reading: the test was wrong, narrowly. It is as strict about leaks, but its second job is easier, so a loss of under half of the room that `state_bytes` does not count would now pass.
- `crates/sim/src/clients.rs`, `crates/sim/src/coordinator_driver.rs`, `crates/sim/src/stages.rs` (0269cf2, 70baf7a): a `stopped` with no rows used to count as coverage 0. It now counts as the stored cut's coverage, if the scenario gives that cut no answer, because such a cancelled job never ended before. The last two files only expose that test, with the same random draws. Second reader, by reading: less strict in just that case, and rightly, since the node sends that coverage. The excuse comes from the scenario, and not from the coordinator's own word, and every other stop with no rows is judged as before.
- `crates/sim/src/clients.rs`, `crates/sim/src/health.rs` (25e09d0): the simulated stream begins with `Failover::attach`, watches its coordinator as `followed`, and ends when `is_left_behind` says so, as the node's now does. Second reader, by reading: as strict. Each step matches `operations/follow.rs`, and no check, limit or fault changed. A seed can now give another history, as after any change to the protocol.
- `crates/sim/src/scenario.rs`, `crates/sim/src/world.rs`, `crates/sim/tests/stories/digests.rs` (dca58b3): a scenario says whether its job is a program, and the nondeterministic stories say that theirs is. One story is new. Second reader, by reading: as strict. The flag only keeps a rebuild waiting for a starved node, as every job's did at 96875c7, so the old stories meet the old rule with the same assertions. No random seed sets it, so only stories cover a program's wait.
- `crates/sim/broken-rules/3-same-cut-in-stages.patch` (793ab9d): the comparison that it breaks had moved into `is_wanted_by`. Second reader, by reading: as strict. The wrong condition is the same, and `WholeInputs` must still catch it. It now also reaches that function's other caller, which waits for unfinished runs.
- `tests/faults/abuse/__main__.py`, `tests/faults/abuse/grammar.py` (efca14c): in `make fuzz-abuse`, every third seed also draws a query from the new `PlanningGrammar`, so that costly planning is tried too. At first that query replaced the seed's old one. A second reader, by reading, found the checks and limits the same, but 67 of the 200 default seeds' old queries lost, and proposed running both grammars for those seeds. They now run both, so every seed has its old query. CI does not run that target, and `test_isolation.py` has its old twelve queries.
- `tests/faults/test_long_merges.py`: also asserts that the large job is still running, since the test would pass if that job failed early. Its workload and limits are the same. Second reader, by reading: stricter.
- `tests/faults/abuse/trial.py`, `tests/faults/test_cancellation.py`, `tests/support/{processes,cluster,throttling}.py` (4fd7877): a signal is not sent to a later process that has a dead node's id, nor is that process taken for the node. Second reader, by reading: as strict. A living node gets the same signals at the same limits.
- `tests/faults/chaos/__main__.py` (22b875c, 1974c32): after a failed wait it judges the saved record, to which no client still adds; and `--unions` is a new option. Second reader, by reading: as strict. Such a run still fails for its error, and without the option the load is the same.
- `tests/external/test_ray.py`, `tests/external/test_stored_samples.py`, `tests/external/test_stores.py`, `tests/faults/chaos/rigs.py`, `tests/faults/chaos/run.py`, `tests/faults/test_lineage.py` (8ac37a6): these are among the files that now use `found_below`, and nothing else in them changed. Another second reader, by reading: as strict; each rewritten pattern matches the same paths.
- `tests/faults/test_fault_checks.py` (ad7fddf, bf9fdbb): its doctored stop has a `reason`, as a real one now does, and it gains three corruptions and a test. Second reader, by reading: stricter; every old corruption must still be caught by the same check.
- `tests/support/accuracy.py` (39ce97c) also fails one cell that is far off in a fifth of the runs. `tests/support/kafka.py` (dfb08dd) and `tests/support/flaky_proxy.py` (2f843f1) gain options, with the old defaults. `tests/support/processes.py` (389416d) gives each worker its own ports. Second reader, by reading: the first is stricter, and the others change no fault or check.
- `tests/sql/test_union_coverage.py::test_a_unions_coverage_is_the_share_of_its_input`: its filter costs ten times as much. The job in stages had time for only one estimate, and on a busy machine it once gave none, which it may do if its exact answer is ready. No assertion changed. Second reader: as strict. It is a tenfold margin, and not a wait for a condition.
- Eleven files of tests walk a running node's folders with `found_below`, in place of `rglob`, which once failed because a temporary folder was deleted meanwhile. The patterns and the assertions are the same. Second reader: as strict; only whole walks are returned.
- `tests/faults/test_deadlines.py::test_every_job_is_refreshed_within_10_s_under_the_full_load[80 analysts]`: **weaker for now.** A late refresh is an expected failure, for [an open bug](jobs-refresh-is-late-when-time-is-stolen.md), so this case cannot catch a new cause of one. Its load and limits are unchanged, and a late first estimate still fails it. Second reader, by reading: **not as strict, and the test was not wrong.** The mark is not strict and has no upper bound, so a job that was never refreshed after its first estimate would pass too. The waits that were seen are 11.5 and 12.0 s, so a plain assertion of a wider bound before the mark would keep most of what was lost. The control is as strict as before.
- `tests/faults/test_deadlines.py::test_every_job_is_refreshed_within_10_s_under_the_full_load[80 analysts]`: a late refresh fails it again, as before it was marked. `crates/sim/tests/stories/overload.rs::a_jobs_last_maps_do_not_wait_a_minute_for_a_busy_node_while_the_others_are_idle` only lost its mark. Second reader: both are stricter than with their marks, and no load or limit changed.
- `crates/storage/src/streams/tests.rs::an_expired_key_is_found_in_the_stored_decisions`: the search now has three outcomes, so each `None` has become `Absent`, or `Inconclusive` where the page is gone. The cases are the same, with one more. Second reader: stricter, since it now compares the key too, and tells absent from unknown.
- `crates/storage/src/streams/tests.rs::a_halt_fails_only_the_batches_that_were_not_decided_before_it`: it passes a new argument, the batch's arrival. No assertion changed. Second reader, by reading: as strict.
- `tests/api/test_stored_answers.py::test_an_ended_jobs_receipt_outlives_the_index_of_its_table`: it lost its mark. Before it kills the node, it now waits until the copy of the plan is stored, which a busy disk could delay. The assertion is the same. Second reader: as strict about the plan, and the wait fails if no copy is made. It does not show that the copy is there by the time of the answer, which is not promised.
- `tests/sql/slt/unlike_duckdb.slt`: its median of 0.22 and 0.23 over a window demanded 0.23, unlike DuckDB and `GROUP BY`, which came of [computing it in floats](sql-window-aggregates-inexact.md). The record has moved to `windows.slt`, where it demands 0.22 of both Firstlight and DuckDB. Second reader: stricter, since DuckDB now checks it too.
- `tests/sql/test_union_first_estimate.py::test_a_union_of_unlike_aggregates_has_a_first_estimate_in_time`, and the case `two` of `tests/sql/test_subquery_first_estimate.py::test_a_query_of_a_scalar_subquery_has_early_answers`: they only lost their marks. `tests/sql/test_union_scans.py::test_every_answer_is_the_result_over_the_blocks_of_each_branch` gained seven cases. Second reader: as strict.
- `tests/sql/test_subquery_first_estimate.py::test_a_query_of_a_scalar_subquery_has_early_answers`: its filter costs twenty times as much, and it ends at the first answer, which must be an estimate. With many cores the job could have ended before its first estimate. That is a wide margin, and not a wait for a condition. Second reader, by reading: as strict; it still demands an estimate before the end.
- `tests/external/test_ray_control.py`, `tests/external/test_ray.py`: the ids of processes that must end are now a `Pid`, as the other tests' are, so a later thread with the same id is not taken for them. `test_cluster_down_ends_a_node_whose_machine_was_away_for_a_while` once found a node "running" whose lock had been free, and its port closed, for 5 s. That the id had been reused is inferred from this; the machine has only 32,768. No assertion or limit changed. Second reader, by reading and from that failure's files: as strict. The node's id is taken while it runs, so a node that survives still fails the test. The cause is likely, but not shown: `cluster down` reports success only after those 5 s, the supervisor holds the lock until the node has exited, and the log has no second start; but nobody saw what had the id, and the ids must have come round in 40 s. If it fails again, suspect `cluster down`.
- `tests/conftest.py`: measured tests are confined to four cores each, as above, and more of the longest tests start first. `tests/support/endless.py` gains two queries. `tests/programs/test_mapreduce.py` is another file that now uses `found_below`. Second reader, by reading: as strict; no test is left out, and no limit, seed or assertion changed.
- `crates/protocol/src/health/tests.rs`, `crates/node/src/worker/tests/mod.rs`, `crates/sql/src/tests/planning.rs`, `crates/storage/src/tables/tests/samples.rs`: their fixtures pass new fields and arguments. `tests/sql/fuzz` gains two options, and without them draws the same queries. Second reader, by reading: as strict; no assertion changed, and the new fields are empty in every old test.
- `crates/sim/tests/seeds.rs`, `crates/sim/tests/stories/{overload,starvation}.rs` and `tests/programs/test_output.py` only gain tests. Second reader, by reading the whole difference from 96875c7 to 5cdc591 in `tests/faults`, `tests/external` and `crates/sim`: every other change to a test that existed there is listed above. None is less strict, but for what the entries on `test_limits.py`, the `measured` fault test and the simulator's `stopped` already say.
- `docs/tutorial.md` and `docs/reading-estimates.md`, which `tests/api/test_guides.py` runs: their examples of `--until-error` showed an early stop from blocks, which that small table no longer allows. The tutorial's now runs on its cluster, after the sample is built. The other guide's needs that cluster, so the test no longer runs it; its output had never been compared. Every `output` block is unchanged. Second reader, by reading: one command fewer is run, but no assertion is lost, and the tutorial still runs `--until-error`.
- `tests/streams/test_senders.py`: the gateway's stand-in for a node's refusal now ends with a node's words, since [the senders tell a node's 413 by them](clients-halved-for-a-json-proxy.md). No assertion changed. Second reader: as strict; the stand-in is closer to a node's reply, its old form is now tested as a proxy's, and both of a real node's messages are tested too.
- `tests/programs/test_program_values.py::test_a_node_does_not_delete_files_that_it_did_not_make` gains a second file that must survive, for [a new bug](programs-node-deletes-users-spill-file.md). The old assertion is unchanged. Second reader: stricter; it fails without the fix.
- `tests/faults/test_stream_stores.py::test_an_old_copy_of_the_store_that_is_mounted_under_a_running_node_takes_no_record`: it swapped the store at any moment, so on a busy machine it could meet [another bug](streams-heartbeat-lands-in-old-store.md) by chance. It now swaps between two heartbeats, and a second case meets that bug every time. It gains an assertion, and loses none. Second reader, by reading: stricter. The moment that it no longer meets by chance is the new case's.
- That test gains a third case, an expected failure for [two heartbeats](streams-two-heartbeats-land-in-old-store.md), and its search for the last marker now skips the folders which that case makes. `tests/api/test_web_answers.py::test_the_page_sorts_unusual_text_and_structs_as_sql_does` gains one for [a field that no value shows](clients-page-sort-unseen-field.md). No assertion changed. Second reader, by reading: as strict; the old cases run as before.
- `crates/node/src/coordinator/stop_timer.rs`: both tests expect the wait of 2 minutes, since [the limit of 30 s is gone](jobs-cancel-gives-up-on-a-slow-recovery.md). The fault test that showed the need is unchanged. Second reader, by reading: as strict; the old limit fails both.
- `tests/faults/test_stream_clocks.py::test_a_send_that_is_resumed_after_its_machines_clock_was_set_back_counts_once` only loses its mark, since [its bug is fixed](clients-resumed-after-clock-set-back.md). The gateway of `tests/streams/test_senders.py` can forward more headers, and for the old tests forwards the same one. No assertion changed. Second reader, by reading and running both files' cases about clocks: as strict. With nothing in `passed`, the gateway forwards only the key, as before.
- `crates/storage/src/streams/tests.rs::a_file_is_not_listed_if_the_store_was_swapped_while_it_was_written` passed with [its fix](streams-heartbeat-lands-in-old-store.md) undone. It took the table's folder as the sign of a write, but a new stream has that folder, so the check before the write failed already. It now counts the folder's files, and fails without the fix. Second reader, by reading: stricter. The check before the write now passes and only the one after it fails, and the test still demands that the manifest has not moved.
- `tests/external/test_log_outages.py::test_a_stream_that_is_created_while_one_broker_is_up_has_a_replica_on_every_broker`: it took the only topic, but raced with the broker, which makes `__consumer_offsets` once a reader connects. It now passes over that one name, and still demands exactly one other. No assertion changed. Second reader, by reading: as strict. Only that exact name is passed over, and a missing or second topic of the stream still fails it.
- `tests/faults/test_isolation.py` and `tests/faults/abuse/grammar.py` spell out the Unicode class that `\w` used to be, and split letters with `''` instead of NULL, since [those now mean what they do in DuckDB](sql-functions-of-text-differ.md) and would cost less. So the work is the same as before. No assertion, limit or seed changed. Second reader: as strict. The class is the one that `\w` stood for, and `''` now parts letters as NULL did. No other fault test's SQL uses either form, and the changed case of `test_isolation.py` passes.
- `tests/sql/test_conversions.py`: two tests declare `ts TIMESTAMP`, since [inference now gives that text a zone](tables-zoned-text-is-a-local-time.md), and a third runs with both types. No assertion changed. Second reader, by reading: as strict; each still runs over the type that it had.
- `tests/faults/chaos/faults.py::jump_clocks` confirmed that a node's clock had jumped by asking it for `now()`, and so relied on [a bug](sql-now-by-a-wrong-clock.md). Once that was fixed, both etcd runs of `test_faults.py` gave up there. It now reads the date that the node gives a job. The fault, its limits, its timing and its seed are unchanged. Second reader, by reading: the old test was wrong, and the new one is as strict, since both clocks must still be seen to jump.
- `tests/faults/test_stream_clocks.py::test_a_send_that_is_resumed_after_the_clusters_clock_was_set_back_counts_once` only loses its mark, since [its case is mended](streams-key-lost-when-clock-set-back.md). Second reader: stricter; the same two cases run, and the body is the same.
- `tests/sql/test_functions.py::test_times_in_other_forms_are_inferred` and `test_rarer_functions` lose their marks, and gain cases. Second reader: stricter; every old case is still there.
- `tests/api/test_postgres.py::test_a_prepared_statement_notices_that_columns_with_odd_names_have_swapped` gains an expected failure, for [an open bug](clients-prepared-twice-quoted-columns-swap.md). Its old cases and its body are unchanged. Second reader, by reading: as strict.
- `tests/faults/test_deadlines.py::test_every_job_is_refreshed_within_10_s_under_the_full_load` is not wrong: it shows [an open bug](jobs-answers-are-late-under-80-analysts.md). With 80 analysts a late refresh is now an expected failure, which is not strict, so that case no longer guards against slower refreshes. Its limits, load and seed are unchanged. Second reader, by reading: it is weaker, with no new fix tried, so it is right only as the mark of a bug that stays open. That the machine is the cause is inferred. After that reading, first estimates were late too, so the mark now covers the whole case. Another reader, of that change: the limits, load and seed are unchanged, and it is right only as the mark of an open bug. It also excuses a failed assertion in the harness, and a regression is not ruled out.
- `tests/external/test_truncated_topic.py::test_a_topic_that_is_no_longer_compacted_does_not_stop_its_stream` loses its mark, since [its bug is fixed](streams-once-compacted-topic-stops.md), and its setup moves to the helper `compact_once`. Three more tests only lose their marks: those of [a lost first transaction](streams-lost-aborted-start-is-skipped.md), [a misdated backlog](streams-misdated-backlog-moves-watermark.md) and [a copy's last seconds](store-accepted-copy-loses-its-last-seconds.md). Second reader, by reading and running them: stricter. The helper takes the same steps in the same order with the same records, and no assertion, limit or workload changed.
- `tests/faults/test_late_requests.py`, and one test each of `tests/faults/{test_cancellation,test_stream_clocks}.py`, `tests/streams/test_senders.py` and `tests/api/test_web_answers.py`: they now wait until the node has stopped, with `freeze`. Two tests of the first file had failed in CI. A node on busy cores goes on answering after it is sent SIGSTOP: it answered a request that came after the signal in 3 to 253 tries of 300, by the load. So it could pass the client's probe, and freeze before the request. The client then waits 120 s and reports an unknown outcome, which is [that fix's stated cost](clients-hedged-change-is-replayed.md), and not the case that these tests describe. No assertion or limit changed. Second reader: the old tests were wrong, since each took a signal that was sent for a node that had stopped. On busy cores a node answered 76 of 200 requests after the bare signal, and none of 200 after `freeze`. The new ones are as strict. They no longer meet a freeze between the probe and the request by chance, and nothing in them asserted what is promised for that.
- `tests/faults/test_returning_nodes.py::test_a_node_of_a_lost_cluster_takes_no_records_of_a_recovered_stream`: it demanded an empty table if the woken node gave no reply, but a node that exits may have logged the batch. Such a batch is now repeated under its key, and the table must always have the record once. An acknowledged batch is not repeated. Second reader: the old test was wrong, since a batch with no reply may be stored or not. The new one is stricter: both cases must now end with the record once, a refusal for good still fails it, and it fails on the build before the fix.
- `tests/api/test_result.py::test_python_takes_no_cut_result_for_a_whole_one`: its proxy has moved to a function that a second test shares. `tests/faults/failing_stat.c` can now fail folders too, if a test asks for it. No case or assertion changed. Second reader, by reading: as strict; the old cut is the first batch, as before.
- `tests/sql/test_sample_estimates.py::test_intervals_do_not_widen_when_the_tables_own_blocks_begin`: it needs two estimates after the sample, and both cases once had only one. Its filter was meant to be costly, but on idle cores the job took 70 ms. The filter now reads a column of many values, and 24 runs had 9 to 38 further estimates. No assertion changed. Second reader, by reading: the old test was wrong, and the new one is at least as strict. It still depends on timing, with more margin.
- The fault and streaming tests that sent a bare `SIGSTOP` now call `freeze` (4bf6d3a4). Second reader, by reading: as strict. Each stops the same processes, and a stop now lasts at least its stated time from when it took hold. `slowed` keeps its bare signals, and so its rhythm.
- `tests/faults/test_{lost_sample_index,moved_cluster,sample_faults}.py` hold their jobs at a pause point (53963168). Second reader, by reading: as strict. Their costly filters, faults and assertions stay, and the job is now sure to be running when the fault strikes. The tests of estimates in `tests/sql` trade a costly filter for `paced`, with no assertion changed. `assert_usable_from_a_sample` has a third of the seeds to find its estimates in, which is stricter.
- Measured tests have two cores of their own, not four, except `test_faults.py` and the 80 analysts (03e7e4d2). Second reader, by reading: as strict or stricter. The limits are the same, and the tests that measure memory name their nodes' threads, so fewer cores do not lighten them. The runner puts every test in one lane, and retries none.
- `known_bug` names its exception (cac88036). Second reader, by reading and running: stricter, but five marks named none, and the default accepted any crash. It now accepts only a failed assertion.
- The fault runs, the fuzzer and the audit gain cases with the cache of columns on (df4adfb2). Second reader, by reading: the old cases keep their memory, seeds and faults, and each new one fails if the cache was not used.
- Servers' ports moved below 7,000, and a node may be given one (8c884618, c9f461d4). Second reader, by reading: no test is changed. Browsers refuse fourteen of those ports, which could have failed a test of the page at random, so they are now left out.
- `tests/api/test_stale_tables.py` is replaced by `tests/api/test_following.py`, since [tables follow their folders](../115-following-a-folder.md). Second reader, by reading and running: stricter. Each of its four tests has a successor that demands the right value where it took an error or a warning, and every client is still shown a warning. That warning is no longer tested on the smaller side of a join.
- For the same reason, four tests of `tests/sql/test_tables.py`, three of `tests/external/test_hdfs_changes.py` and `check_changes_are_noticed` of `tests/external/test_stores.py` demand the new files' answer where they demanded an error. Second reader, by reading and running: as strict; stale values still fail each. The store's test no longer changes a file that its query skips, which `test_a_changed_file_is_noticed_even_if_its_old_statistics_rule_it_out` does on a disk.
- `tests/api/test_containment.py` accepts one refusal where it took two, and `tests/audit/batch/clients.py` expects a file to count once it is in the folder. `tests/external/test_store_overload.py` adds its table with `--check-every 1h`. Second reader, by reading: the first two are stricter. The last keeps its limits and its workload: its small table is still listed for every query, and only the new periodic listing is kept out of its counts.
- `tests/api/test_basis.py::test_the_postgres_notice_names_undecided_groups` no longer asks for a distinct count, nor demands the notice that it "is not an estimate": [that port now returns no value so far](estimates-mixed-scales.md). Second reader, by reading and running: stricter. Its other assertion is unchanged, and `test_the_postgres_port_returns_no_value_so_far` demands the exact values instead.
- `tests/sql/test_values.py` and `tests/sql/test_subqueries.py`: the tests of [long decimals](sql-median-of-a-long-decimal-is-rounded.md) and [`GROUP BY ALL`](sql-group-by-all-beside-a-subquery.md) lose their marks and gain cases, and that of set operations no longer replaces a `T` before it compares. The fuzzer's grammar gains two forms. Second reader, by reading and running: stricter; every old case is still there.
- `crates/sql/src/tests/unknowns.rs::whatever_is_not_scaled_up_is_marked_as_so_far` demanded that `count(*) / approx_distinct(id)` be shown as a value so far, but [it mixes scales](estimates-mixed-scales.md). `mixed.rs` now demands that it is withheld, and a ratio of two values so far takes its place. Second reader, by reading: as strict. The old query must now be withheld, which is more than being marked.
- `tests/api/test_postgres.py`: `test_a_setting_that_would_change_answers_is_refused_rather_than_ignored` demanded that `Asia/Tokyo` be refused, and the JDBC test that a driver in Tokyo could not connect. [A named zone is now accepted](../191-tools-on-the-postgres-port.md), and each query that it bears on is refused instead. The first test now uses a name that is no zone, and keeps its offsets. The second runs all its steps in Tokyo's zone. `tests/api/test_dashboards.py` demands the refusal of ten queries that depend on the zone. `test_jdbc_reads_a_value_as_an_object` only loses its mark. Second reader, by reading and running them: two things were lost, and `test_dashboards.py` now demands both. The refusal says how to overrule the driver's zone, and a query of the catalog, such as `SELECT current_user, now()::date`, does not give UTC's date. With those, as strict.
- `tests/sql/test_csv.py`, for [the one rule for a header](../102-one-rule-for-a-header.md): 24 cases of `test_what_cannot_be_told_is_refused_with_the_option_that_settles_it`, and the three of pandas' numbered names, demanded a refusal. They now demand a warning that says what was assumed and names the option, and the same count with that option. Three cases of the expected failure `test_the_first_line_of_a_lone_file_is_not_guessed_wrongly` join them, and the fourth now asserts the rule. That is weaker by decision. Second reader, by reading: weaker, as decided. Every case is kept, and its warning must agree with its count. But 18 that were refused now have a wrong count beside the warning, `Ann,absent` above `Bob,3` has none, and no test pins the default count of the others.
- `tests/sql/slt/casts.slt` demanded that `length(list)` be refused, and now demands its value. In `crates/storage/src/tables/tests/text.rs`, a JSON array is now a list, and since two objects on a line are now two records, the bad line is an object and a number. Second reader, by reading: as strict.
- `tests/faults/test_living_table.py`: its loop moved to `faults/living.py`. Second reader, by reading: as strict, with the same analysts, faults and assertions.
- `crates/storage/src/tables/tests/folders.rs` names format 6 as the unknown one, and a changed file now advises running the job again. Second reader, by reading: as strict. The read must still fail, by name.
- `tests/sql/test_distant_logs.py`: an expected failure now demands the 5 rows of the folder, since that is [no bug](tables-log-kept-elsewhere.md). Second reader, by reading: reversed by decision, and exact. Nothing in the folder leads to the log.
- `tests/sql/test_lakes.py::test_deletes_from_a_row_group_of_several_cached_blocks` keeps its assertions, runs on both tiers of the cache, and also demands hits and the answers of earlier versions. Second reader, by reading: stricter, with the same rows and deletes.
- With [index parts](../180-index-parts.md), the tests in `crates/storage/src/tables/` call the statistics by their new names, `refreshing.rs` plants its wrong bound through a part, and `folders.rs` names the next version as the unknown one. Two helpers of the estimator's tests pass zones of one block. Second reader, by reading: as strict; no expected value changed but that version.
- `tests/external/test_topic_history.py::test_a_fast_producer_makes_no_record_of_a_topics_history_late`, the case `old` of `tests/faults/test_stream_clocks.py::test_a_batch_counts_once_if_its_node_restarts_after_the_clusters_clock_was_set_back`, and the case `3` of `tests/faults/test_stream_recovery.py::test_a_reader_that_resumes_by_name_skips_no_window_of_a_recovered_stream` only lose their marks. `tests/streams/test_streams.py::test_a_log_that_has_lost_what_was_not_read_stops_the_stream` also demands [the warning on both tables](streams-halted-table-looks-whole.md). Second reader, by reading and running them: stricter; no limit, timing or workload changed.
- `tests/faults/test_handover.py::test_a_bit_that_flips_after_the_upgrade_in_a_file_that_96875c7_wrote_is_never_shown` replaces a test that flipped the same bit before the upgrade. Second reader, by reading and running it: the old test was wrong, since [nothing stored can show that damage](streams-old-files-have-no-checksums.md). The new one is stricter about later damage. It demands an error that names the file, where any error or the right sum passed; then every row once the bit is back; and all that after a kill during the migration too.
- `tests/faults/test_restores.py::test_a_restore_of_etcd_together_with_the_shared_store_loses_no_record` loses its mark, and its setup moves to a function. `crates/storage/src/tables/seal.rs::no_flipped_bit_gives_another_value_or_other_statistics` shares its loop with a new test. A test of `crates/node/src/cluster/rollback.rs` names the encoding without a header, which it always wrote. `tests/support/cluster.py` no longer asks whether the build has `--sample`. Second reader, by reading, and running the first: as strict; the steps and assertions are the same.
- `crates/protocol/src/coordinator/failures.rs::an_outage_of_a_store_is_retried_for_as_long_as_it_lasts_and_a_full_store_is_not` is given typed failures, and no longer two messages to classify. Second reader, by reading and running it: as strict about retries. The classification of both cases has moved to the tests of `crates/storage/src/objects/refusal.rs`.
- `crates/estimator/src/tests/rows.rs`: the test that blocks take over only where they are well mixed is replaced by one that intervals narrow on the same three tables, since [the handover is gone](../170-narrowing.md). The honesty gate keeps its limits, and gains a cut at 99% and three late answers that must each pass alone. One limit is wider, in one case: a single run's intervals may be 5% wider than the sample's, and not 1%, which assumed a frozen estimate. The case of rare events is nearly all room for unseen rows, now moves with its estimates, and first failed at 1.8%. In return the median over the seeds must be no wider. Second reader, by reading: coverage is tested more strictly; the limit on width is weaker for rare events alone. That limit is 1% again, since its cause is mended. Second reader of that, by reading: stricter, and an estimate from blocks gets the same skew as before. `crates/model/src/scan/sample.rs` loses its assertion about the deleted `own_part_of`, and `storage`'s test of the default share has the new defaults. Second reader of those two, by reading: as strict; the function is gone, and the old defaults are still tested beside the new.
- `crates/node/src/jobs/sample_shuffle.rs`: the test that hashes rise with the level and the block leaves out the extreme rows, which [are now scattered](../240-spreading-the-candidates.md). A new test demands that they are. Second reader, by reading: as strict for every other level. The coordinator's sort restores the order of the extreme rows.
- `tests/api/test_misleading_estimates.py::test_an_estimate_beside_a_value_so_far_may_stop_but_is_not_counted_as_usable`: its `max(kg)` now has [a narrow, certain interval](../173-what-has-no-interval-yet.md), and is usable. Two maxima that have none take its place, with the old expectation. The audit's check that a job stops only when tight passes over values so far, which had no intervals before. Second reader, by reading: as strict, since those columns had no intervals to check before.
- `tests/streams/test_held_up_senders.py`: the tests of a batch that is still arriving and of refusals after a freeze now ask for an `idle` of 5 s, which was the default. With [the new default](../105-a-pause-is-not-an-end.md), the first waited in vain for the clock, and neither could have made a record late. So does `tests/api/test_python.py::test_windows_are_followed_and_resumed`, which reads the last window of a load. `tests/streams/test_senders.py::test_both_senders_halve_a_batch_with_too_many_lines_for_a_wide_stream` sends only bad lines, so it now demands [exit code 1 and its message](clients-send-of-only-rejected-lines-succeeds.md). Second reader, by reading: as strict. The `idle` restores the conditions that the tests had, and the sender must still account for all 12,000 lines.
- `tests/faults/test_large_values.py::test_a_command_can_signal_what_it_has_started_on_a_kernel_without_landlock`: its shell ends its child by SIGTERM, since [a SIGKILL there now fails the attempt](programs-killed-pipeline-member.md). Its Python mapper still sends SIGKILL, to a process and to a group. Second reader, by reading: as strict. The same system call must reach a child, and its exit status is still checked.
- `tests/faults/test_upgrades.py::test_a_stopped_cluster_of_format_4_opens_whole` demanded that a CSV table's old sample serve at once, but [such a table is sampled again](../101-values-as-people-write-them.md), so it passed only if that build won a race with the next query. It now demands the exact answer at once, then waits for a build that nobody asked for, and demands the old summary in every field but the build's id, and that the sample is used. The Parquet table's old sample must still serve with no wait. Second reader, by reading and running it: reversed by decision. It no longer demands that the CSV table's sample serve at once, but every old field except the id, the exact answer and the use of the sample are still demanded, and so is a new build.
- `tests/faults/test_lost_sample_index.py` and `tests/api/test_stored_answers.py` ask for `--sample 1/9` in their setup, which is the default that they had, since adding a table again now keeps `--sample off`. The stream's test of an absent link in `test_failed_stats.py` loses its mark. The mark in `test_moved_cluster.py` matches the missing file, and not the advice to add a table of windows again. Second reader, by reading: as strict. 1/9 is the default for tables of that size, and the lost mark makes its test stricter. The moved cluster's test has the same steps and expected rows, and its mark matches the new message. None was run on a build that has that message.
- `crates/node/src/scheduler/run_queue/tests.rs` went with [the policy that it described](../130-scheduling.md). `crates/protocol/src/scheduling/tests.rs` demands the new policy's shares and orders. Three rules have no successor: a brief build's larger share, the scaling of a cheap refresh by the node's slowdown, and the short queries' quarter. The tests of `scheduler/pool.rs` set up their jobs in the new terms. Second reader, by reading: reversed by decision, and the new tests demand exact shares. Two more rules went: users no longer share a node's finishing time equally (they share the places instead), and a long job beside shorter ones may now be queued. The pool's tests are as strict.
- `test_a_large_distinct_count_gives_up_its_thread`, `test_a_query_that_fits_a_node_alone_does_not_fail_beside_others` and the 80 analysts of `test_deadlines.py` lose their marks, and nothing else. Second reader, by reading: stricter, with the same limits and loads. The 80 analysts' bug [is still open](jobs-answers-are-late-under-80-analysts.md), so that test can fail on a slow machine.
- `crates/sim/tests/stories/starvation.rs::a_partition_that_meets_a_second_slow_node_is_moved_again` demanded two moves even if the second fault came too late to slow anything. With the new policy's timing, one seed of ten goes from 42% to its last cut, and ends 0.8 s after that fault. The faults, seeds and limit stay, but a job that ends within 1 s of the fault must have one move. A job twice as long is added, which must have two on every seed. Second reader, by reading and running it: as strict. Every seed keeps the limit of 10 s and an exact count of moves, and the longer job has no exception.
- `tests/faults/test_long_merges.py` and the 80 analysts of `test_deadlines.py` are expected failures again, since their bugs are open. Neither can be strict, since both now pass in some runs. Their limits and workloads stay. Second reader, by reading: **neither test now guards its promise**, so both marks are right only while their bugs are listed as open. The 80 analysts' mark is that of 0d75ffb4: it has no upper bound, and excuses any failed assertion. That of `test_long_merges.py` was strict there, and now excuses only the wait. But it also lost `measured`, although its entry says that it probably needs only cores of its own, and a return to waits of 2 to 8 s would go unseen. A plain assertion of a wider bound would keep most of that.
- `Strike.reducer` in `tests/faults/chaos/targeting.py` asks the job where its reducers are. It had picked any other node: one run killed a node that had just restarted and reduced nothing, and then waited in vain for a recovery. Second reader, by reading: the old choice was wrong, and the new one is at least as strict. The victim is still no coordinator of a young job, and is now known to reduce it. If there is none, the wait fails the run. No check or limit changed. The fault comes one request later, and a seed may draw other victims. A node that has just restarted can still be hit by `kill_any` and `pause_any`.
- `tests/external/test_log_outages.py::test_a_load_of_old_records_survives_an_outage_of_a_few_seconds` gives `idle="5s"`, the former default, since by default [a load of old records now keeps its last window open](streams-pause-makes-a-load-late.md). Second reader, by reading and running it: as strict. The outage of 8 s is still longer than the `idle`, and no fault, limit or expected row changed.
- `tests/api/test_containment.py::test_no_depth_of_schema_or_record_ends_a_node` measures the text below eight levels, since nested JSON is now read as lists. Second reader, by reading and running it: as strict. The record is as deep as before, and every bracket is still accounted for.
- `tests/sql/test_unseen_blocks.py::test_a_samples_build_tells_which_floats_have_no_nan` keeps its assertions, and asks for a sample of 1/5, not 1/4. A job now drops the highest levels, not the whole sample. The lowest level of 1/4 is an eighth, as is the filter's part, so the sample's random size would decide the basis. A fifth has one level, clearly larger than the part. Second reader, by reading: as strict. Both bases are still demanded, with the same columns' intervals.
- `tests/faults/test_long_merges.py` is marked `measured`. With a spare thread, the large query runs all through the small one, so its wait follows the clock: at a load of 110 on 32 cores it failed, with 1.9 s. Its limit and workload stay. Second reader, by reading and running it: the same limit and workload, and the mark is the rule for a test of waits. It no longer tests a crowded machine. Without cores of its own it failed once more, with 1.88 s, at a load of about 165. That looked like one long step, but at a load of 40 the longest of 471 waits was 0.21 s. Neither failure was traced. The mark has since given way to the expected failure above.
- `tests/external/test_remote_nans.py` trades its costly filter for `paced` (53963168), as the tests in `tests/sql` did. Second reader, by reading: as strict. It must still see intervals for `w`, and none for `v`.
- `tests/faults/test_faults.py::test_every_promise_holds_while_columns_come_from_the_cache` becomes an expected failure (997d1aa8) when [a continuous program falls behind](windows-costly-program-falls-behind.md). Second reader, by reading only: **it excuses more than that bug.** A wrong answer that was recorded still fails. But once the wait for the program's watcher times out, for any cause, all of `nothing_hangs_or_crashes` and `ends_as_it_should` is excused: panics, other hangs and failed jobs too. And a run that ends before the stream's tables are recorded skips `each_record_once`, so a lost record can go unseen. It should excuse single messages from the saved record, not whole checks, and record the stream's tables after the timeout. b3467ed4, which lets a short scan take more levels, changes no test. By reading, it cannot change which rows an exact answer counts; its cost in time was not measured again.
- After that reading, the cached chaos run excuses no crash or failed job. It still skips `each_record_once` when it gives up; the audit of streams with the cache on checks that.
- `tests/external/test_kafka.py` (`no_window_closes_without_the_records_of_a_new_partition`, `offsets_that_expire_unread_stop_the_stream`) and `tests/external/test_topic_history.py`: they demanded that a stream stop when its topic gains a partition. A stream now follows it. The first window must hold the new partition's record, the table must hold it as on time, and a halt for lost offsets must outlast the growth. The warning on a stopped stream's answers, which the last of them also checked, is demanded by `test_changing_topics.py`. Second reader: as strict, and called for. A window that lacked the new partition's record would count 1, and fail. `test_openapi.py` only gains `PATCH` among the methods that it compares, which is stricter.
- With [views and saved tables](../260-views-and-saved-tables.md), `tests/sql/test_sql.py` demands that `DROP TABLE` of an added table name `table drop`, and refuses `CREATE INDEX` in place of `CREATE TABLE ... AS`. `tests/api/test_postgres_tools.py` demands that a temporary view be read in its own session, and the table in another, where it demanded a refusal. Second reader, by reading and running them: reversed by decision, and as strict. Both statements must still be refused with advice, the view must still be listed in one session only, and each session's count is now exact.
- `tests/streams/test_across_windows.py` demanded that every function across windows be refused. [Those that look back in the order of the windows now run](../280-alerts.md), so seven of its twelve refusals became checks of values, against DuckDB or by hand. The other five stay, with nine new ones. The test that read such values from the table of windows went, since `test_windows.py` queries that table. Second reader, by reading and running it: reversed by decision, and as strict. Each former refusal has exact values or is still refused, and the five queries within a window keep theirs. Over 50 other calls matched DuckDB or were refused.
- `crates/compute/src/aggregate/state/limbs.rs::limbs_give_the_bytes_that_the_general_way_does` now covers [squares and products](../341-codes-and-tiles.md) too. Second reader, by reading and running it: stricter. Every former shape stays.
- `tests/api/test_dashboards.py::test_every_answer_that_the_sessions_time_zone_bears_on_is_in_that_zone`: it demanded that 13 queries be refused outside UTC. It now demands the answer in Tokyo of 11, and still the refusal of the two that go to the catalog. Second reader, by reading: reversed by decision. All 13 queries stay. Each of the 11 demands its rows, and that of `current_date` is reworded to be checkable.
- `tests/sql/test_sql.py::REFUSALS`, `tests/sql/slt/casts.slt` and `crates/sql/src/tests/planning.rs::what_cannot_be_repeated_or_is_not_a_query_is_refused`: `string_agg`, `array_agg`, `DISTINCT ON` and a cast to `JSON` were to be refused, and now run. `test_ordered_aggregates.py` and `test_builtins.py` demand DuckDB's answers and a fixed order of ties. `first_value` is still refused, with other advice. Second reader, by reading: reversed by decision. Each refusal that went has a check of values, and a number or a list as `JSON` is still refused.
- `tests/faults/test_membership.py::test_another_build_neither_joins_nor_resumes_a_job` demanded that a node of another build not start, and that a batch job fail under it. [Builds may now share a cluster](../282-rolling-upgrades.md). `tests/faults/test_rolling_upgrade.py` demands instead that such a node map no chunk of the other's job, nor take it over when its coordinator dies; and it still demands the same failure once the old build is gone, and that a node of another stored format is refused. Second reader, by reading and running it: reversed by decision, and as strict. The other build's counts of mapped chunks and of takeovers must both be zero, and the answer exact.
- `tests/faults/test_returning_nodes.py::test_a_node_that_slept_through_an_upgrade_does_not_rejoin` loses its mark and is renamed, with the same steps and assertion, since two builds may share a cluster. A new expected failure keeps [its bug](jobs-old-build-wakes-and-rejoins.md) for a change of format. `tests/support/kafka.py` gives Kafka's internal topics as many replicas as there are brokers, which changes nothing with three, and no assertion. Second reader of `test_returning_nodes.py`, by reading: stricter. The renamed test has the same body, and both cases must pass. The new one fails only by its own message, and it rewrites the stored format in place of starting a newer build, so it shows the rejoining but not that a new node is kept out. The two changes before these only wait for the freeze and narrow the expected failure.
- `tests/faults/test_faults.py::test_every_promise_holds_while_columns_come_from_the_cache` loses its excuse. `tests/faults/test_long_merges.py` gains the mark `measured`, and `crates/sim/tests/stories/deaths.rs::nodes_that_come_back_relieve_a_busy_survivor_of_a_rebuild` loses its mark. No limit or workload changed. A second reader found the first and the last stricter, and the second unchanged but for the cores that it gets.
- `crates/protocol/src/scheduling/tests.rs` demanded that 500 refreshes take 40% of a node. [Now](../220-how-long-clients-have-waited.md) it demands that they take 15%, and that an overdue one has its own floor. A second reader agreed: the shares are still exact, and 15% is the design's limit.
- `tests/api/test_following.py::test_a_query_of_a_large_table_waits_for_a_slow_listing_of_a_small_one` replaces a test, never released, that demanded `table_changed` there. [That behaviour was taken back](../210-what-a-wide-opening-waits-for.md), and it demands the right answer. Second reader, by reading: agreed. It demands a current table and the exact sum, with no second submit. The delay falls from 1.7 s to 0.3 s, which is still twice the wait that was taken back, so that code would fail it. The next test still demands `table_changed` when a listing is missed, though not beside a large table, which no longer has a path of its own.
- `tests/faults/test_cancellation.py::INTRICATE`, for the two tests that planning stops: it was slow to plan because each use of an alias planned it again, which [the binder](../251-one-binder.md) has ended. It is now slow because the place of its error is searched for. What the tests demand is unchanged. Second reader, by reading and running it: as strict. Both tests still wait for a second of planning, and allow 2 s after it. They tell nothing if the search ever takes under 3 s.
- `tests/api/test_following.py::test_a_lost_file_fails_by_name_only_the_queries_that_need_it`: its subquery looks for a value that only the lost file holds. It had looked for one in another file, which [now skips the lost one](../261-skipping-through-subqueries.md) and answers rightly. Second reader, by reading: as strict. The old query looked for 1, which the lost file's bounds rule out, so its answer needed no lost row. The new one looks for 10, which only that file holds, and demands the same error. Nothing here checks the old query's answer.
- `tests/sql/test_ordered_aggregates.py::test_a_list_of_over_a_gibibyte_is_refused` was a case that demanded the message of the lists' limit, but its rows can meet the node's memory limit first, as they did in one run. It now accepts either refusal, and a unit test in `aggregate/collections.rs` demands that message for the same list. Second reader, by reading: as strict, taken together. An answer or a crash still fails, and the unit test demands the message for the same 2,880,000 values of 400 bytes. Only that this message reaches a client is no longer certain to be checked.
- `tests/sql/test_builtins.py::test_a_rarer_value_is_duckdbs` was an expected failure, and is now three ordinary tests with more cases. Two demand DuckDB's values. For `date_diff(day, a, b)` beside a column of text, the third demands a refusal with advice, where it demanded DuckDB's value. Second reader, by reading: right, since a refusal replaces a wrong value, and the uses that have one meaning are still checked.
- `tests/faults/test_slow_planning.py`, `tests/sql/test_row_order.py::test_the_first_rows_of_a_sorted_outer_join_need_little_memory` and two cases of `tests/sql/test_window_memory.py` lose their marks, with the same limits and workloads. A new expected failure keeps [what is left of the last](sql-window-over-groups-or-a-second-table-is-held-whole.md). Second reader, by reading: stricter. Only the marks went, and the queries, rows, memory and assertions are the same.
- The last case of `tests/sql/test_window_memory.py` loses its mark too. Second reader: stricter, with the same query, rows, memory and assertion, and it passes.
- `tests/faults/test_rolling_upgrade.py::test_a_job_that_outlives_its_build_is_not_resumed_but_starts_again` demanded `build_changed`, and that the command submit the job again. [The cluster now does that](../312-starting-a-job-again.md). It demands the same output, one failed job and one finished, and that the new build map every chunk. The next test demands the former error of a job with a receipt. Second reader, by reading: reversed by decision, and as strict. It adds that nothing runs twice. Only the old build's name in the message is no longer checked, and no test now has a client resubmit after `build_changed`.
- `crates/storage/src/streams/tests`: `Stream::pin` is now `advance_pin`, which [makes no pin](streams-retention-waits-for-a-lasting-coordinator.md). The test of expiry first pins with `pin_from`. That of forgetting demanded an error for a released job's pin below the floor, and now demands that such a job gets no pin even above it. Second reader: as strict. A pin starts at the floor and only rises, so the case that was refused cannot arise, and the test of expiry demands the same rows.
- `crates/storage/src/streams/tests/revisions.rs`: its two tests of expiry give the writer a monotonic time beside the date, and the first gives it a reading at the start. No assertion changed. Second reader, by reading: as strict.
- `tests/api/test_views.py::test_a_user_who_keeps_replacing_a_table_holds_a_bounded_part_of_the_store` loses its mark, allows no refusal, and reads the last table. `tests/faults/test_upgrades.py` shares its checks between formats 4 and 5, and leaves out a source's `as_of`, which format 4 lacked. Second reader, by reading: stricter, and as strict.
- `tests/sql/test_everyday.py::test_a_value_that_is_picked_is_marked_as_so_far`: it demanded that `regr_slope` be a value so far, and now demands that it is not. The next test but one demands its interval, and `test_kinds_of_interval.py` holds that to the gate. Second reader, by reading: as strict. The set of values so far must still match exactly, and the slope now needs an interval.
- The test of refusals in `crates/protocol/src/scheduling/waitlist.rs` probes at 10%, 13% and 15%, where it probed at 10%, 20% and 30%, since [the thresholds moved](../321-refusing-before-the-collapse.md) from 15% and 25% to 12% and 14%. Second reader, by reading and running it: as strict, and called for. Refreshes are now held to 15%, so the old thresholds could no longer be passed for long. Each is still bracketed, more closely, and the users who are spared are the same.
- `one_link_that_is_down_does_not_hold_up_a_refresh_for_ten_seconds`, `a_programs_rebuild_does_not_wait_long_for_a_starved_node` and `a_node_that_runs_for_a_twentieth_of_each_second_is_found_starved_in_the_time_left_for_a_fault` lose their marks. Second reader, by reading: stricter, with the same limits and workloads.
- `crates/sim/tests/stories/opening.rs::a_wide_opening_makes_no_refresh_of_levels_that_are_nearly_whole`: [the opening now ended](../300-no-slow-node-sets-the-wait.md) before a refresh came due, so it failed its own check of that. A chunk takes 120 ms in place of 60, with the same demands. A second reader found both assertions unchanged, and the longer chunk needed for the second.
- The tests of lanes in `crates/protocol/src/coordinator/placement.rs` moved to `lanes.rs`, where a third run of a lane must find it cached too. A second reader found them as strict.
- `tests/faults/test_limits.py::test_early_answers_shuffle_little_more_than_a_blocking_run_on_a_small_table`: its million rows now pass, and a new case of three million is the expected failure. `tests/faults/test_long_merges.py` lost its mark of one. No limit changed. A second reader found both stricter, since each case that was excused must now pass.
- `crates/compute/src/aggregate/tests/retiring.rs::one_pass_gives_the_page_of_two`: a median [now keeps its retired values](../351-more-kinds-of-interval.md), so it is never mapped in one pass. The test demands that, and has `mode` in its place, which keeps the same counted list. Second reader, by reading and running it: as strict. The pages must still be equal, and the mapper asks the same question before it takes one pass.
- `tests/faults/test_limits.py::test_a_job_that_fits_once_its_retained_runs_are_evicted_finishes`: [spilled pages are now smaller](../330-sparse-pages.md), so its 12 MiB of disk were never short, and it failed its own check of that. It has 7 MiB, and the same demands. In four runs each, the job finished with 6, 7 and 8 MiB after at least 296, 132 and 50 evictions, and with 10 MiB after none. A second reader found it as strict: the job has less room, and must still evict, finish exactly and free all that it held. Only 6 to 8 MiB are known to serve, so any change to a page's size needs this measured again, as does the 8 MiB case of the test after it.
- `tests/faults/test_isolation.py::test_random_greedy_queries_harm_only_themselves`: none of seeds 6 to 11 was too much for the cluster any more, so it failed its own check of that. It runs the same six, and then further seeds until one is. The demands are the same. Second reader, by reading: as strict about harm, since no seed is dropped or repeated and each must do none. The check that some query reaches a limit now has up to 24 seeds, where it had six.
- `tests/audit/batch/check.py::accepted_at` took a refused submit for an accepted one, so P33 failed on a right refusal. It now ignores a `done` that was refused. Second reader, by reading: right, and as strict. A refusal still needs its excuse, and still fails after any 200, event or answer. The error planted for P33 has not been run.
- `tests/api/test_python.py::test_ctrl_c_stops_the_job_and_spares_the_engine` failed once in CI, where the job ran to its end. Its loop slept for 600 s at a time, and Python raises a signal that arrives just as a sleep begins only once it ends. A script without Firstlight showed that in 4 of 300 tries on one core. The loop now sleeps 0.1 s at a time, with the same demand. Second reader: as strict. The signal still finds the script in the loop's body, which still lasts 600 s, and the job must still be stopped.
- `tests/api/test_commands.py` and `test_shell.py::test_ctrl_c_keeps_the_estimate_and_the_shell` demanded that a shared cluster run no job at all, and have one line with `endless` in its list of tables. An earlier test's job, or the retry of a sample's build, could fail them. They first end the jobs that users have left, and then demand that no user's job runs. Second reader: as strict. Only the cluster's own jobs are left out, and jobs are ended before the command that is tested, never after it.
- `tests/faults/test_large_state.py::test_refreshes_that_add_little_to_the_state_are_the_answers_for_their_cuts` needs two estimates, and had three. Its job also pauses between cuts, with the same query and checks. Second reader: as strict. It still recomputes at least two receipts.
- `tests/conftest.py`: the shared clusters, whose nodes no test harms, [live in memory](../460-what-the-tests-waited-for.md). Every cluster that a test starts stays on the disk. Second reader: as strict. No test of those clusters can tell whether a sync reached a disk.
- `tests/faults/chaos/faults.py::kill_during_recovery` gave up once, although three clients had been told of a recovery that lasted 4 to 6 s. It looked only after it had dealt with the first victim's folder. It now does that after the second kill, with the same victims, folders and demands. Second reader: as strict, by reading. The second kill comes sooner, the folders are drawn in the same order, and both nodes still restart together.
- `tests/faults/test_crowd.py`, the two queries of `test_sample_faults.py::test_a_job_outlives_a_node_and_its_sample_while_it_reads_the_sample` and `tests/api/test_postgres.py::test_a_query_outlives_its_coordinator_and_a_node_keeps_its_port` raced the end of a job of a few seconds or less. Its last twentieth now waits until the fault has struck. The filters, the moment of the fault and the checks are the same. Second reader: as strict. The job is now sure to be running at the fault, and is released before anything has recovered. The program in `test_sample_faults.py` is not held.
- `tests/faults/test_spreading.py::test_a_busy_node_passes_submits_to_each_member_in_turn` has no fault, and demands exact turns, which a node that is briefly overdue rightly misses. Its nodes have `--timeout-scale=50`. The gate of `tests/sql/test_within_keys.py` gives each job a seed, as the other gates do. Second reader: both are as strict. The tests of faults beside the first keep the usual timeouts, and the gate (read, not run) has a different seed for each run.
- `tests/streams/test_altering.py::test_retention_goes_on_while_a_continuous_querys_coordinators_keep_changing` is now `test_retention_does_not_wait_for_a_continuous_querys_new_coordinator_to_last`. Its kill [raced the cut after the window](streams-retention-waits-for-a-lasting-coordinator.md), so it allowed two coordinators 15 s each. It now waits for that cut, and allows one coordinator 30 s, with the same stream, query and demands. It fails on the build before the fix. Second reader, by reading: as strict, since 30 s is still half of the wait that the bug imposed.
- `every_pair_compares_as_in_arrow` went with its kernel, and `crates/sql/src/operators/vectorised/tests.rs` tests [the new one](../421-queries-that-we-had-not-tuned.md). Second reader, by reading: stricter. It has the same sliced columns and extremes, and adds equality, constants and decimals. It lacks 2³², but the least integer also differs from zero only in its upper half.
- `a_chunk_of_few_rows_does_not_read_all_of_a_large_dictionary` takes every row by its number, since `Column::all` is gone. `any_rows_of_any_type_come_back_bit_for_bit` and `tests/sql/test_packed_columns.py` only gain cases. Second reader, by reading: as strict, and stricter.
- `tests/sql/test_sql.py::test_now_is_one_moment_for_the_whole_job` failed once on an overloaded machine. It let `now()` be 1 ms early, but the cluster's clock is early by the delay of a peer's reply, by design. It allows that reply's timeout of 300 ms, and waits as long between its two jobs. That bound is looser; the demands of one moment for a job, and a later one for the next, are the same. Second reader, by reading: the old bound demanded more than the manual promises. The new one is looser, and still fails a time that is reused from the job before.
- `tests/sql/test_forms.py` demanded that `UNPIVOT a ON k, x` be refused with advice. That now runs, and is compared with DuckDB. The same advice is demanded for two columns of values. The fuzzer's grammars gain four forms, and a fifth of the queries of `--joins`, `--windows`, `--clashes` and `--groups` are blocking. Second reader, by reading: as strict, and the new form called for it. The fuzzer now checks estimates in a fifth fewer of those queries, and blocking plans in their place.
- `tests/sql/test_many_blocks.py::stored_parts` failed once, since the collector removed a folder while it was listed. It passes over such a folder, and the test demands the same. Second reader, by reading: as strict. An empty listing would still fail the demand for one new part.
- `a_selection_vector_picks_what_compressing_does` went with [its kernel](../520-unpacking-at-the-speed-of-memory.md). `selecting_appends_the_marked_values_in_order` tests the new one on four sizes of value, with and without each set of vector instructions. The other tests of those kernels, of the allocator and in `tests/sql/test_packed_columns.py` gain cases. Second reader, by reading: stricter.
- `tests/faults/chaos/__main__.py` filled the nodes' disks and demanded that a job fail, even with `--cached`, where nothing spills. That step now needs `spills`, as `fill_nodes_disk` does. Every other run with hosts still makes it, and a cached run still fills the shared store. Second reader, by reading: a job that writes nothing to a full disk is right to finish. The step is as strict wherever jobs spill.
- `tests/faults/chaos`: the nemesis demanded progress only of the last 60 requests, during a fault and after it, and the porter looked only at their outputs. All three now also take every older request whose client still waits (`Record.watched`). That only adds demands. Second reader, by reading: stricter.
- `crates/compute/src/runs/tests/run_sets.rs::a_long_compaction_is_made_in_steps_and_may_be_cut_short` needs a merge of 64 runs, and [larger pages](../530-five-nodes-on-two-cores.md) leave its 8 MiB a fan-in of 16. Its memory, rows and keys are all four times as large, which gives the same fan-in and number of steps as before. Its assertions are unchanged. Second reader, by reading: as strict. A page, a step and the data all grow fourfold.
- `tests/faults/test_resumed_streams.py::test_batches_that_were_salvaged_count_in_windows_and_are_known_by_their_keys` now shares its set-up with two new tests. Second reader: as strict, with the same steps and demands.
- `tests/faults/stopped_format_5.py::carry_on` demanded four plans that use samples. `6bb287f8` gives its table `large` no sample of ids, so could not make its archive. It now records which plans it saw. `test_upgrades.py` still demands all four of the archive of `a54b7bf1`, and of the new one what its own build saw. `test_handover.py` and `audit/migration.py` wait for the upgrade to format 6, which follows that to 5. Second reader: as strict. The earlier archive keeps all four demands, and the upgrade to 6 ends after that to 5.
- `crates/node/src/scheduler/pool.rs::a_task_that_is_preempted_on_top_of_another_inherits_its_priority` denied a job its permits by marking it as waiting, which [was the bug](hangs-nested-helpers-wait-for-a-permit.md). An endless task of that job now goes before them, with the same demand. Second reader, by reading: as strict, since the queue for answers is never empty and always goes first.
- `crates/compute/src/budget/tests.rs::the_tables_that_another_continuous_job_joins_to_only_delay_a_window` demanded that a window of no bytes fail for good beside its own job's tables, which [fit the node](windows-fail-for-anothers-memory.md). Its windows now have 250 and 500 MiB, with the same two demands. Second reader, by reading: stricter, since it also demands that a window of 500 MiB wait and one of 513 fail.
- `crates/compute/src/budget/tests.rs::the_largest_query_fails_and_not_the_one_that_asked_last` demanded that a query of 500 MiB fail on a node of 512, for [another's memory](windows-fail-for-anothers-memory.md). It now has 600, with the same demands. Second reader, by reading: right. A query that fits alone is promised a wait, which `a_task_of_nearly_the_whole_budget_gives_way_too` now demands.
- `tests/programs/test_lost_scratch.py::test_a_python_job_outlives_one_killing_of_a_nodes_workers`: its second case got the first one's module, whose file had been deleted. Each now imports its own, and demands the same. Second reader, by reading: as strict. The job, the kills and the assertions are unchanged.
- `tests/sql/test_compaction_histories.py::test_an_input_that_grows_after_it_was_merged_is_refused_once_the_other_is_gone` demanded a refusal as soon as the input grew. It now demands the right answer there, and the refusal once the other input is gone. Second reader, by reading: stricter, since a refusal no longer passes where the right answer can be known.
- `tests/streams/test_sinks.py::error_of` waited for a sink's error, and then read it again. A full run failed when the sink rightly recovered between the two reads. It now returns the error that it saw, and every demand is the same. Second reader, by reading: as strict; an empty error no longer ends the wait.
- `tests/sql/test_refused_forms.py`: any failed assertion passed for the known refusal, wrong rows too. Each case now names its own refusal. Second reader, by running: stricter. No pattern can match the message of wrong rows.
- `tests/external/test_hdfs_changes.py`, case `one_of_many`: it ran `table wait` before its query, so the first query after the change was unchecked. That query must now have the new rows, or the old ones with an `as_of` from before the change. The same file's test of an open file had also come to accept its folder, with a warning that names the file, where it once demanded a refusal. Second reader, by reading: stricter than with the wait alone, since an old answer must now say that it is old. For the open file, the exact rows, the warning and the refusal of the file itself are all demanded, so no partial file can pass.
- `tests/sql/test_changing_folders.py::test_a_damaged_index_is_made_again`, as the tester wrote it, failed by reading a subfolder of `indexes/` as a file. It now damages the files. Second reader, by reading: agreed. The old test never reached its query, and the demand is the same.
- `tests/audit` had come to accept more in five places. Each resubmit after `build_changed` is now noted, and needs an upgrade at that time and a documented cause, in both recorders. P43 is judged by the lateness in force, and by the shorter only around a change. A stop may have values so far only in the columns that its query lists. The stream's table is read with `*`, and must have just its columns. Second reader, by reading: stricter in all five. Two allowances remain. The batch recorder excuses any resubmit during a roll to the other build, without asking its cause. A percentile may be a value so far at a stop even on a sampled table.
- `tests/faults/test_handover.py` and `tests/audit/migration.py` wait for the upgrade to format 6, not 5. Second reader, by reading: as strict.
- `tests/sql/test_mixed_zones.py::test_the_older_files_decide_whatever_their_names` demanded UTC's hour of an instant in New York, which is wrong. It demands those rows in UTC, and in New York the older file's row and a refusal of both. Second reader, by reading: agreed. 11:00 UTC is not hour 11 in New York, and the old rows and warnings are still demanded in UTC.
- `tests/streams/test_failed_windows.py::send_seconds` and `tests/api/test_views.py::test_running_and_continuous_jobs_keep_the_view_that_they_began_with` closed their windows with one record 60 or 100 s ahead, which is [the misdated record](streams-misdated-last-record-moves-the-front.md) that must not move a watermark. They now send three, with the same demands. Second reader, by reading: as strict. The old ones followed the old manual, which let one distant record move a watermark.
- `tests/faults/test_store_copies.py`: the pattern of a saved table's expected failure follows that bug's new message. Second reader, by reading: as strict.
- `tests/faults/test_sealed_tables.py::test_the_migration_keeps_every_row_and_sample` asks again after 3 s. Second reader, by reading: stricter, though that may miss a slow rebuild.
- `tests/api/test_views.py::test_a_read_only_transaction_changes_nothing` began a transaction at a level that [was never given](clients-isolation-is-not-given.md), and is now refused. It asks for `READ COMMITTED`, with the same demands. Second reader, by reading: as strict.
- `tests/sql/test_csv.py`: 17 doubtful first lines, and the three that pandas writes, demanded a warning beside a wrong count. They now demand a refusal, and the same count with the option. The line of totals in `test_text_values.py` moved likewise, to `test_csv_footers.py`. Second reader: stricter for these files. The warning that other totals [had lost](tables-totals-lose-their-warning.md) is back.
- `tests/sql/test_lakes.py`, `test_lake_specs.py`, `test_lake_identities.py` and `tests/faults/test_living_lakes.py` give `newest_metadata` where they add pyiceberg's roots, and demand the same. Second reader, by reading: as strict, and a new test demands the refusal without the option.
- `tests/faults/test_upgrades.py::check_tables` demanded that every table keeps its version. That is the digest of its index, and the upgrade must index a text table again. Second reader: the first replacement compared no version at all, and was weaker. Now each Parquet and Delta table must keep its version, and the two CSV tables must have exactly that of a new table of the same files and options.
- `tests/api/test_web_workbench.py::test_a_reload_keeps_the_draft_the_keys_and_the_saved_queries` let a saved query [replace typed SQL unasked](page-loses-typed-sql.md). It now answers yes to the question. Second reader, by reading and running: as strict.
- `tests/external/test_topic_specs.py::test_a_sink_keeps_within_its_topics_limit` closed its windows with one record 6 s ahead, which is [the misdated record](streams-lone-record-after-equal-times.md) that must not move a watermark. It now sends three, with the same windows, limits and demands. Second reader, by reading: as strict.
- `tests/streams/test_odd_batches.py::test_a_lone_record_a_few_seconds_ahead_makes_none_of_a_load_late` is skipped if the machine stalls for 5 s before its lone record, since the manual lets event time share such a pause. Second reader, by reading: agreed. The skip is reported, and only a stall that makes the record lawful causes it.
- `tests/api/test_views.py::test_a_read_only_transaction_changes_nothing` began a transaction as `SERIALIZABLE`, which [was never given](clients-isolation-is-not-given.md), and is now refused. It asks for `READ COMMITTED`, with the same demands. Second reader: as strict.
- `tests/sql/slt/floats.slt` demanded `0.0` of `least(-0.0, 2)`, which [was the bug](sql-signed-zero-unions-and-hugeints.md). It demands DuckDB's `-0.0`. Second reader: as strict.
- `tests/api/test_postgres_isolation.py::test_a_second_read_sees_what_the_isolation_level_says` let a higher level [be refused](clients-isolation-is-not-given.md) only at `BEGIN`. It also lets the second read fail with `40001`, and still fails on any other rows. Second reader, by reading: as strict about rows. A refusal was allowed before, and only its moment differs.
- The two unit tests of a swapped store moved to `crates/storage/src/streams/tests/swapped_stores.rs`. They gave their faults to an argument that is gone, and now give them to the store's witness. They also demand the error's text. Second reader, by reading: as strict. The file, the checkpoint and the page are each still lost between the write and its check, and a third test covers the trim.
- `tests/audit/streams/halts.py` made `accept-loss` once for all its losses, which was [a bug](streams-one-acceptance-covers-all.md). It now keeps making the file. Second reader, by reading: as strict, since no check has changed. A node that starts within 0.2 s of another may miss the file, which could fail an audit but not pass one.
- `tests/faults/test_damaged_results.py::test_a_damaged_index_is_named_and_adding_the_table_again_mends_it` demanded a refusal where the index [is now made again](tables-damaged-index-is-not-remade.md). It also renames the table's file, so that the index cannot be, and demands the same. Second reader, by reading: as strict, since only the setup changed.
- `tests/streams/test_published_windows.py::test_a_query_that_failed_goes_on_from_its_first_unpublished_window_when_it_is_submitted_again`, and the two tests of a lost index in `tests/api/test_stored_answers.py`, need an index to stay lost. For the same reason, they also touch or remove the table's files, and demand the same. Second reader, by reading: as strict, since only the setup changed.
- Two tests in `tests/streams/test_first_windows.py`, and `tests/api/test_web.py::test_windows_are_shown_with_the_warnings_of_a_joined_table`, took the `min` of amounts that are text, which [is now refused](tables-amounts-are-ordered-as-text.md). They cast it, and demand the same warnings. For that reason too, the test of [a member that turns into text](tables-member-turns-into-text.md) selects the member, not its `max`. The test of a lake's struct gives `newest_metadata`. Second reader, by reading: as strict.
- `tests/api/test_retry_after.py::test_the_page_pauses_as_asked_and_then_runs_the_query` missed its banner once, since any other reply clears it. It lets the page's first polls end, holds the later ones, and demands the same. Second reader, by reading: as strict.
- `tests/api/test_views.py::test_a_refused_statement_says_why_and_changes_nothing` demanded that `EXPLAIN ANALYZE` of a query be refused, and it [now runs](../820-a-profile-for-every-job.md). It demands the refusal of `EXPLAIN ANALYZE DROP VIEW a`, and that the view stays. Second reader, by reading: as strict.
- `tests/support/test_bench.py::test_the_full_load_runs_on_a_cluster_whose_oracle_is_split` called commands of the benchmark that [are gone](../831-a-benchmark-of-the-day.md). It now uses `bench day`, on ids with no locality, and reads the same demands from its table: two lookups that end, heavy jobs that end (now all of them), a gained file, and right windows. Its `--day-seed` is one that draws two lookups, which an option used to fix. Second reader, by reading: as strict.
- `tests/streams/test_across_windows.py::test_each_function_sees_the_windows_that_its_order_names` demanded that `lag(id) OVER (PARTITION BY code ORDER BY ts)` forgets the last window, which [was the bug](windows-total-by-event-time-sees-one-window.md). It demands the same values with `window_start` in the `PARTITION BY`, and the test before it demands a refusal of the old form. Second reader, by reading: as strict.
- `crates/sim/tests/scale.rs::an_estimate_from_a_sample_costs_the_same_on_any_cluster` is now `…takes_the_same_nodes_and_writes_on_any_cluster`: it demanded a first cut of 4 chunks on 1,000 nodes, and 8 nodes for 64 chunks. [Cells](../800-cells.md) change both by design. It still demands exact cuts, nodes and writes, allows 4 nodes where it allowed 8, and demands that 400 and 1,000 nodes cost the same. Second reader, by reading: as strict.
- `crates/protocol/src/coordinator/lanes.rs` (three tests of widths): they pinned one lane of a low level for each node, and now pin four, as exactly. Second reader, by reading: as strict.
- `tests/external/test_hdfs_changes.py`, the case `one_of_many`: it accepted an old answer that named its time. It now demands the new rows at once, with no `table wait`. Second reader, by reading: as strict.
- The tests of compactions (`tests/support/compacting.py`, `test_changing_folders.py`, `test_unsettled_folders.py`, `test_unrecognised_compactions.py`, `tests/api/test_following.py`, `tests/faults/test_living_table.py`): their tables are added with `--overlaps compaction`, since the default now refuses. No assertion, workload or limit changed. `test_overlapping_files.py` tests the default. `test_an_append_beside_an_expiry_loses_no_row` demands the refusal, and then the same count with `--overlaps append`. Second reader, by reading: as strict.
- `tests/sql/test_unsettled_folders.py::test_a_partition_is_read_while_the_files_of_another_keep_expiring`: its failure is given as text. pytest abridges any other value, which could cut out the words that mark the known bug. Second reader, by reading: as strict.
- `tests/faults/test_awkward_starts.py::test_a_drop_is_copied_as_soon_as_the_store_takes_it`: it demanded that a drop be confirmed while the store is away, which is [the bug](saved-drop-is-confirmed-without-its-copy.md). Now only the copy after the drop fails. It demands the same repeat and the same inheritance, and also that the first copy failed. Second reader, by reading: as strict.
- `tests/sql/test_csv_footers.py::test_a_total_that_is_no_sum_has_a_warning_until_the_option_confirms_it`: its case of subtotals demanded an answer, which was [inflated](tables-totals-above-the-last-line-count.md). Its grand total is now no sum, and a new test demands that the old file is refused. Second reader, by reading: as strict.
- `tests/faults/test_deadlines.py::test_every_job_is_refreshed_within_10_s_under_the_full_load[80 analysts]` is **looser**, as planned until [late refreshes](jobs-refreshes-are-late-around-faults.md) are mended: a missed refresh alone is an expected failure that prints the gap. Its workload and limits are unchanged, and a late first estimate or a refusal still fails.
- Two tests in `tests/faults/test_runaway_threads.py` needed a step that ignores its cancel, and `regexp_replace` [no longer does](security-cancelled-regex-restarts-a-node.md). As that file prescribes, they use another: `regexp_instr`, with the same text, pattern, limits and demands. A second reader, who read them but did not run them, found them as strict: only the query changed, it too searches three million times with no check, and both tests still fail unless a node restarts. They rest on [an open bug](security-cancelled-regexp-instr-restarts-a-node.md), whose fix must give them another step.
