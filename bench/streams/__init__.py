"""Benchmarks of streams and their continuous queries: `live` at a fixed rate, and `drain` beside Flink."""
