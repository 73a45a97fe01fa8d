# Suspected, and not reproduced

These were found by reading, or seen once. None has a test yet.

- A node that freezes for over 65 minutes between reading a batch and appending it would count a resent batch twice. Two attempts to provoke it held (streams, by reading).
- Windows of our own topics may stall for as long as one broker is cut off from the other two. It was seen in one cut of three, on busy cores (windows 9).
- A stream that is created while only one broker is visible has one replica for good, with a warning (streams, by reading).
