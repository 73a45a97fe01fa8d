# One misdated record makes the rest of a backfill late

- **Status:** fixed
- **Class:** 2
- **Reported as:** windows 3
- **Found by:** the author of the `windows` report on `96875c7`
- **Tests:** `tests/streams/test_watermarks.py::test_one_misdated_record_does_not_make_a_backfill_late`, `tests/streams/test_watermarks.py::test_misdated_batches_make_no_record_late_and_hold_no_window_open`

**How it showed.** Among 1,000 records of two hours ago, one was dated now. The 200 or so that followed it into its
partition were late.

**Cause.** The watermark followed the greatest event time.

**Fix.** It follows a *front* (`protocol/src/sequencer/front.rs`), which takes steps of at most the lateness, and
crosses a longer gap only when the medians of at least three messages have. A partition's first records are also held to
the other partitions' fronts. The watermark now moves only between chunks, so a replay needs none of that state. A
decision that format 4 stored is still replayed by the old rule.

**Cost.** Where records are further apart than the lateness plus 5 s, windows close two batches later, or after
`--idle`. The misdated record stays `on_time`, in the window of its date. No format changes.

**Attacked.** A record dated now was put first, second and third in a backfill. The first broke it: see [that
entry](windows-misdated-first-record.md).
