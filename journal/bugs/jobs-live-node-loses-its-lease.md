# With the embedded store, a node that is paused can take away a healthy node's lease

- **Status:** fixed
- **Class:** 5
- **Reported as:** suite 2
- **Found by:** the author of the `suite` report on `96875c7`
- **Tests:** `crates/storage/src/meta/embedded/tests.rs::a_reader_that_was_paused_does_not_expire_a_lease_that_was_renewed_meanwhile`

**How it showed.** On a starved machine, in the test of a dead reducer where a survivor pauses, a live coordinator lost
its lease and 54 partitions were rebuilt, not 25. The answer was right.

**Cause.** Found by reading, and not proved to be what that run met. A reader read a lease's timestamp, and then the
clock. If it was paused between the two, it found the lease expired and deleted it, however often it had been renewed.

**Fix.** A lease has expired only if its timestamp is still the same after the clock has been read.

**Cost.** None.

**Attacked.** By running four nodes for a minute, two of which were paused again and again, for 0.5 to 3.5 s. The other
two never lost a lease. By reading, a renewal can still fall between the second read and the deletion, but only of a
lease that had already expired.
