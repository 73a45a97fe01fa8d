# A batch that is retried after its key's hour counts twice

- **Status:** fixed
- **Class:** 2
- **Reported as:** clients (by reading)
- **Found by:** the author of the `clients` report on `96875c7`
- **Tests:** `tests/streams/test_senders.py::test_a_batch_is_not_sent_again_once_its_key_may_be_forgotten`, `tests/streams/test_senders.py::test_python_stops_retrying_a_batch_after_its_machine_has_slept`

**How it showed.** Python's advice to repeat a call ignored how long ago it began, and both senders timed their retries
on a clock that stops while a laptop sleeps.

**Cause.** Nothing recorded when a batch was first sent.

**Fix.** That time is kept, by the wall clock, and checked before each try. After 50 minutes the sender names the
records that are in doubt and sends nothing.

**Attacked.** By reading only: both senders check the time before every try, hedges included, and a resumed batch keeps
its first time, as do Python's halves. A wall clock that is set back by over ten minutes
[defeated the check](clients-resumed-after-clock-set-back.md), as a run showed. That has since been fixed.

**Cost.** None.
