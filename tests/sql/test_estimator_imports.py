"""The estimator's modules can be read in one order: none imports another that leads back to it."""

import re
from graphlib import TopologicalSorter
from pathlib import Path

SOURCES = Path(__file__).parents[2] / "crates" / "estimator" / "src"


def test_there_is_no_circle():
    imports = {it.stem: re.findall(r"^use (?:super|crate)::(\w+)", it.read_text(), re.M) for it in SOURCES.glob("*.rs")}
    order = list(TopologicalSorter(imports).static_order())
    assert order.index("cut_sample") < order.index("intervals")
