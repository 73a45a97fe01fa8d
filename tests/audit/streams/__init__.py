"""The recorder of streams and continuous queries."""
