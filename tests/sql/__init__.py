"""Queries and tables: every answer is checked against DuckDB's, and every estimate against the honesty gate."""
