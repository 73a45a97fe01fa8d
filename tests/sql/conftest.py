"""Fixtures for the tests of SQL."""

import pytest

from support.judge import Judge


@pytest.fixture(scope="module")
def judge(cluster_on, tmp_path_factory) -> Judge:
    """Adds the judge's tables once for a module, whose other tests must therefore leave them alone."""
    return Judge(cluster_on("embedded"), tmp_path_factory.mktemp("judge"))
