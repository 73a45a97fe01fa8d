"""TPC-H, TPC-DS and windows by shipment, beside DuckDB."""
