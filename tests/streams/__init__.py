"""Streams and continuous queries, on the embedded log."""
