# A longer lateness makes the rest of a load late

- **Status:** fixed
- **Class:** 1
- **Reported as:** new
- **Found by:** a tester of the operator's tools
- **Tests:** `tests/streams/test_longer_lateness.py::test_a_load_may_still_pause_after_the_lateness_is_lengthened`, `tests/streams/test_longer_lateness.py::test_one_misdated_record_changes_nothing_after_the_lateness_is_lengthened`

**How it showed.** A load of records from 90 minutes ago paused, and `stream alter` raised the lateness from 10 s to an hour. Five seconds later the clock moved
the watermark, and all the rest of the load was late, and so in no window. One record that was dated two hours ahead did the same to a load from
yesterday. Neither happens if the stream has had that lateness from the start.

**Cause.** The front is not stored. `front_of` in `protocol/src/sequencer/mod.rs` takes it to be the watermark plus the *present* lateness, so the sequencer that
follows an alteration believes a front which is too far on by the difference. That shortens the pause in `reached_after`, and lengthens the step in
`Front::follow`. By reading, `is_live` and other partitions' fronts are wrong in the same way.

**Fix.** The head stores the front, and `front_of` gives no more than that. A head from before format 6 gets one at its sequencer's first turn.

**Cost.** A new field in heads, in format 6.
