"""Benchmarks of hundreds of nodes: `crowd` on one machine, and `fleet` on many. docs/performance.md says how."""
