# 693. Fencing an output's markers

A node that woke [wrote `_SUCCESS` into an output that its user had removed](bugs/programs-woken-node-marks-an-empty-output.md). A check before the put leaves a gap in which to freeze.
Undoing the put afterwards shows readers a whole, empty output for a moment, or for good if the node dies.

S3 has one write that depends on another object: a copy fails if its source has gone. The parts were already safe for that reason, so the markers are now copied from the staging folder too.

Not every store can make a copy conditional, so two jobs are kept apart by a conditional put of `.NAME.lock`, beside the target. A job holds it only while it makes its claim. A zombie can
still create the lock, so one whose owner's staging folder is closed is taken over, on condition of its ETag.
