"""How soon an estimate is usable, and how honest it is, on each way of storing the reference log."""
