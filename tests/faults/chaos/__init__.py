"""The fault test. It injects faults under load, records what clients send and get, and checks that history.

Environment:  sandbox (namespaces, links, small disks), rigs (the nodes and their stores)
Workload:     load (tables and queries), clients
Faults:       faults (each kind), targeting (which node), nemesis (which fault, and when)
Checking:     record, checks (one for each promise of docs/guarantees.md)
Streams:      flow (senders, continuous queries and readers), flow_faults, flow_checks
Real hosts:   remote (the same clients and checks, with faults that the operator injects)

`run` puts them together, and `python -m faults.chaos --help` tells how to start one. A seed fixes the choices, but not
the timing, of a run; so a run that fails leaves its record and its logs behind.
"""
