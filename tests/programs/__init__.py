"""Users' own map and reduce code, and jobs that write an output."""
