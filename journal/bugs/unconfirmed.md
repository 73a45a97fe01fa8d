# Suspected, and not reproduced

These were found by reading, or seen once. None has a test yet.

