"""How the engine behaves at its limits: `make bench NAME=limits`, or one part with `ARGS=memory`.

Every exact answer is checked against DuckDB's. Each part prints a table, and the key figures come last.
"""
