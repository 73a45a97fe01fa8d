# 831. A benchmark of the day

## The question for a small cluster

Loopback cannot show what a borrowed machine has: which Python and C library, how much disk, how many open files, which network interfaces, and how soon a planned partition follows a planned start.
A run on 400 machines costs eight core-hours a minute, so five machines are asked first.
