"""What the tests and the benchmarks share. It knows Firstlight only from outside: its commands, events and HTTP API.

Driving it:   binary, cluster, etcd, api, terminal
Feeding it:   workload (the reference tables and queries), data (tables of any other shape), tables
Judging it:   oracle and compare (DuckDB's answer), promises (1 to 3), accuracy (usable, and honest)
"""
