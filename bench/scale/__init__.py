"""Benchmarks of hundreds of nodes: `crowd` on one machine, and `fleet` on any number. See docs/performance.md."""
