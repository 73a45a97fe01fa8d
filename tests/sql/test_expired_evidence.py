"""A text table's files keep their meaning when the file that showed how to read them expires."""

import os
from pathlib import Path

import pytest

from support.bugs import control
from support.machines import Nodes
from support.operating import LONG_AGO, copy
from support.scans import answer


def write(folder: Path, **files: str) -> Path:
    folder.mkdir()
    for name, text in files.items():
        (file := folder / f"{name}.csv").write_text(text)
        os.utime(file, (LONG_AGO, LONG_AGO))
    return folder


@pytest.mark.parametrize(("expired", "left"), [pytest.param("a", [3, 4], id="first"), control("b", [1, 2])])
def test_no_record_becomes_a_header(tmp_path, expired, left):
    folder = write(tmp_path / "scans", a="depot,kg\nLeeds,1\nHull,2\n", b="York,3\nBath,4\n")
    with Nodes(tmp_path) as nodes:
        api = nodes.start("a")
        options = {"header": "first", "schema": "depot VARCHAR, kg INTEGER", "follow_removals": True, "sample": "off"}
        nodes.firstlight.run("table", "add", "scans", folder, cluster=api.url, **options)
        assert answer(api, "SELECT sum(kg) AS kg FROM scans") == [{"kg": 10}]

        (folder / f"{expired}.csv").unlink()
        rows = answer(api, "SELECT kg FROM scans ORDER BY kg")
        assert rows == [{"kg": kg} for kg in left] or "another header" in rows, f"the table has {rows}"


@pytest.mark.parametrize("expires", [True, False])
def test_a_restored_file_keeps_its_decimal_mark(tmp_path, expires):
    folder = write(tmp_path / "charges", a="depot;eur\nLeeds;1.234,5\n", b="depot;eur\nYork;1.250\n")
    sql = "SELECT eur FROM charges WHERE depot = 'York'"
    with Nodes(tmp_path) as nodes:
        api = nodes.start("a")
        nodes.firstlight.run("table", "add", "charges", folder, follow_removals=True, sample="off", cluster=api.url)
        if expires:
            (folder / "a.csv").unlink()
        assert answer(api, sql) == [{"eur": 1250}]

        copy(folder.rename(tmp_path / "backup"), folder)
        rows = answer(api, sql)
        assert rows == [{"eur": 1250}], f"the amount is {rows}"


def test_a_file_that_is_converted_in_place_has_its_new_notation(tmp_path):
    folder = write(tmp_path / "charges", a="kg;eur\n2,5;1,250\n")
    with Nodes(tmp_path) as nodes:
        api = nodes.start("a")
        nodes.firstlight.run("table", "add", "charges", folder, sample="off", cluster=api.url)
        (write(tmp_path / "converted", a="kg;eur\n2.5;1.250\n") / "a.csv").rename(folder / "a.csv")
        assert answer(api, "SELECT eur FROM charges") == [{"eur": 1.25}]


def rewritten(tmp_path: Path, before: str, after: str) -> list[dict] | str:
    """What the column `v` has once its only file has been replaced by another of the same size."""
    assert len(before) == len(after)
    folder = write(tmp_path / "charges", a=before)
    with Nodes(tmp_path) as nodes:
        api = nodes.start("a")
        nodes.firstlight.run("table", "add", "charges", folder, sample="off", cluster=api.url)
        (write(tmp_path / "next", a=after) / "a.csv").rename(folder / "a.csv")
        return answer(api, "SELECT v FROM charges ORDER BY k")


@pytest.mark.parametrize("delimiter", ";,")
def test_a_rewrite_of_the_same_size_forgets_the_decimal_comma(tmp_path, delimiter):
    rows = rewritten(tmp_path, "k;v\na;12,50\nb;13,25\n", "k;v\na;1.250\nb;2.500\n".replace(";", delimiter))
    assert rows == [{"v": 1.25}, {"v": 2.5}]


def test_a_rewrite_of_the_same_size_forgets_the_order_of_dates(tmp_path):
    refusal = rewritten(tmp_path, "k,v\na,25/01/2026\n", "k,v\na,02/01/2026\n")
    assert "--date-format" in refusal, refusal
