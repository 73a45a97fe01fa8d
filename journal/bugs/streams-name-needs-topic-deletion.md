# A dropped stream's name can never be used again, if Kafka deletes no topics

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** a tester of the fix
- **Tests:** `tests/external/test_undeletable_topics.py::test_a_dropped_streams_name_is_given_again_once_its_topic_takes_no_more`

**How it showed.** With `delete.topic.enable=false`, a creation after a drop got 503. On `6bb287f8` it succeeded.

**Cause.** A creation [first deletes the former stream's log](streams-both-clocks-stop.md).

**Fix.** Such a topic is set to take no message and keep none, which stops a paused node's append as well.

**Cost.** With ACLs, that needs `AlterConfigs` and `DescribeConfigs`.
