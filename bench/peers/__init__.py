"""The CPU that exact answers cost, beside DuckDB and ClickHouse."""
