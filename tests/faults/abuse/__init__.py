"""Seeded random queries that want far more memory or time than there is, and checks that each harms only itself.

A seed decides the queries. `make fuzz-abuse` runs as many seeds as you like.
"""
