"""Benchmarks on one machine: `make bench` lists them, and `make bench NAME=rush` runs one.

Every answer is checked, and a wrong one, or a failed honesty gate, voids the timings. Times differ between machines, so
DuckDB runs beside Firstlight, in turn, and only ratios within one run should be compared.
"""
