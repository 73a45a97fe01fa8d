//! The mapper, reducer and coordinator, as state machines that do no I/O.
