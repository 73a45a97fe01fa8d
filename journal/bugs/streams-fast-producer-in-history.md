# In an existing Kafka topic, a producer that was fast by more than `--ahead` makes records from before the stream's creation late

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** not recorded
- **Tests:** `tests/external/test_topic_history.py::test_a_fast_producer_makes_no_record_of_a_topics_history_late`

**How it showed.** A topic held 150,000 records from a producer that was an hour fast, and then as many with the right time. All of
the latter were late, and so in no window.

**Cause.** For what a topic held before its stream was created, a producer's timestamp was [believed to within
`--ahead`](../64-what-a-stream-may-believe.md), so that a long history's windows could close while it was read.

**Tried.** A build in which no producer's timestamp moves a watermark passed the test. It reads a history like the backlog of an outage,
and so holds all its windows open until the end. That was measured on a busy machine, on one node of 256 MiB, with windows of a minute
and 300 groups in each:

| History | As it is | Trusting no timestamp |
| --- | --- | --- |
| A day, 432,000 records | first window after 0.7 s, last after 4.0 s | first after 6.2 s, last after 6.7 s |
| A week, 3 million records | first after 1.2 s, and 3,319 of 10,080 within 102 s | no window and no error within seven minutes |

A week is Kafka's default retention, so that fix stalls an ordinary query whose producers' clocks are all right, and it was undone. Why
the query stalls was not found. The fix can be taken once a query copes with that many open windows.

**Fix.** The sequencer now reads the history's timestamps first, and holds the watermark to the least that is still to come.
[The design, and its cost](../107-what-a-stream-must-remember.md).
