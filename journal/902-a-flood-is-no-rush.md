# 902. A flood is no rush

## The problem

At four times the capacity, the accepted asks' p99 was 24 s ([entry 801](801-trips-and-refusals.md)). A node refuses nobody until its queue has stood for 5 s of processor time. At 60 asks a second,
that lets in at least 300, of the 497 that were accepted in all.

## The change

A node that has the narrow openings of 128 users for each thread acts at once as if its queue had stood. So it refuses everyone until 16 users are left. Eighty analysts and twenty dashboards never get there,
nor does one user with any number of jobs. Wide jobs do not count, since every node has each of them.

Counting the arrivals since the node last caught up was not built. It would refuse those who come during an ordinary rush.

## What stands in the way

**The goal of 1 s cannot be met together with "a rush of 80 is never refused".** An overload's first 80 asks are such a rush, whose slowest waits 3 to 8 s on four cores. Only asks that come after
the backlog has gone can meet it, so those should be measured apart.

**This was not measured.** It compiles, and its unit test has not been run. By count, the backlog falls from 300 or more to 128.
