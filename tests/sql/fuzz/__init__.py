"""Seeded random queries over seeded random tables, sent to a real cluster and checked against DuckDB.

A seed decides the tables, the queries and each job's options. `make fuzz` runs as many seeds as you like.
"""
