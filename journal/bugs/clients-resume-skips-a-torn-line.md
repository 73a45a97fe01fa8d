# `stream send --resume` skips a record if the signal that stopped the send also ended its writer in the middle of a line

- **Status:** fixed
- **Class:** 1
- **Reported as:** new
- **Found by:** a tester of the clients
- **Tests:** `tests/streams/test_senders.py::test_stream_send_resumes_at_a_line_that_its_writer_left_unfinished`, `tests/streams/test_senders.py::test_stream_send_resumes_exactly_if_it_is_stopped_with_an_unfinished_line_in_flight`

**How it showed.** `… | sed … | firstlight stream send` got Ctrl-C, which goes to the whole pipeline. `sed` writes in blocks, so its output
ended within line 172. The sender stored that piece as a rejected line, and advised `--resume 172`, which leaves the real line 172 out.
That happened at 6 of 25 Ctrl-Cs, and at 5 of 25 SIGTERMs to the group.

**Cause.** `Backlog::read` completes a last line that has no line break, unless a signal has been noticed by then. The end of the input often
wins that race, since the signal passes through a thread of its own. The piece then counts among the stored lines.

**Fix.** A last line with no line break counts as whole only if it is JSON, which no shorter part of a record is. Any other is sent alone, to be
rejected, once all before it is stored and 200 ms have passed with no signal. No position that is printed covers it, however late the signal comes.

**Cost.** An input that ends so takes 200 ms longer. If that last batch is cut short and the send is resumed, the line may be in `NAME_rejected` twice.

**Attacked.** A tester reran the tests, and sent 404 inputs through pipelines whose writers wrote in blocks, while nodes and etcd were frozen and nodes killed.
One or two signals to the whole pipeline stopped 504 sends, which were resumed as advised, and the table had each of 606,000 records once. Fifteen odd last lines
were each stored or rejected alike with and without a line break. Nothing was found.
