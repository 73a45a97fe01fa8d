"""Runs the SELECTs of DuckDB's and SQLite's sqllogictest suites on Firstlight, and compares each answer with DuckDB's.

The suites are not in this repository: `python -m sql.suites --help` says how to run a checkout of either.
"""
