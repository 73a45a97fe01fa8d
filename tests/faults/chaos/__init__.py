"""The fault test. It strikes real processes under load, records what clients send and get, and judges the record.

The stage:    sandbox (namespaces, links, small disks), rigs (the nodes and their stores)
The actors:   load (tables and questions), clients, faults (each kind), nemesis (which, and when)
The verdict:  record, checks (one for each promise of docs/guarantees.md)
A stream:     flow (senders, continuous queries and readers), flow_faults, flow_checks
Elsewhere:    afar (the same clients and checks, for real machines that someone else strikes)

`run` puts them together, and `python -m faults.chaos --help` tells how to start one. A seed fixes the choices, but not
the timing, of a run; so a run that fails leaves its record and its logs behind.
"""
