# A sender that meets several frozen nodes in a row seems silent, so the rest of its old records are late

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the tester of the core
- **Tests:** `tests/streams/test_held_up_senders.py::test_a_sender_does_not_spend_a_second_on_each_frozen_node`

**How it showed.** Eight of twelve nodes were frozen during a `stream send`, and the sequencer's was not among them. 200 of 400 records were late.

**Cause.** Both clients tried one more node each second, so five frozen nodes in a row used up `--idle`. No live node knew of the sender meanwhile.

**Fix.** Once a sender's request has had no reply for a second, the client asks up to 16 other nodes for `/healthz`, chosen anew each second, and tries
those that reply first. So it reaches a live node in about two seconds. To send the batch itself to more nodes would have swamped a slow link.

**Cost.** Up to 16 small requests a second from a sender that is held up. An `--idle` of under three seconds can still run out.

**Attacked.** A tester reran its test, and the first case with real nodes frozen. The clients' change was not read. Nothing was found.
