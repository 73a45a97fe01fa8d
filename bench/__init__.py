"""Benchmarks on one machine: `make bench` runs `reference`, and `make rush` runs `rush`.

Every answer is checked, and a wrong one, or a failed honesty gate, voids the timings. Times differ between machines, so
DuckDB runs beside Firstlight, in turn, and only ratios within one run should be compared.
"""
