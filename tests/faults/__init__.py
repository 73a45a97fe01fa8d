"""Nodes that die, freeze, leave or run short of memory. `chaos` is the fault test itself."""
