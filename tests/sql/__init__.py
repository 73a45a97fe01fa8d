"""Queries and tables: every answer is held against DuckDB's, and every estimate against the honesty gate."""
