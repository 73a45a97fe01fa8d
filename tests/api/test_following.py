"""A table follows its folder with no command, and no answer silently lacks a file or counts one twice."""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime

import numpy as np
import psycopg
import pytest

import firstlight
from support.browser import Tab, running_chromium
from support.cluster import running_cluster
from support.events import final
from support.files import FIRSTLIGHT, SMALL, assert_right, folder_of, parquet
from support.flaky_proxy import running_flaky_proxy
from support.processes import wait_until
from support.s3 import running_s3, variables

SUM = "SELECT sum(n)::BIGINT AS n FROM t"
LARGE = 1100
"""So many files are too many to check for every query."""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    places = {"allow_output": tmp_path_factory.mktemp("outputs")}
    with running_cluster(FIRSTLIGHT, tmp_path_factory.mktemp("following"), nodes=2, **places, **SMALL) as cluster:
        yield cluster


@pytest.fixture
def on_s3(tmp_path):
    with running_s3(tmp_path / "s3") as s3, running_flaky_proxy(s3.port) as proxy:
        command = FIRSTLIGHT.with_variables(**variables(f"http://127.0.0.1:{proxy.port}"))
        with running_cluster(command, tmp_path, nodes=1, **SMALL) as cluster:
            yield cluster, s3, proxy


def content(suffix: str, numbers) -> bytes:
    numbers = list(numbers)
    return parquet({"n": numbers}) if suffix == "parquet" else "".join(f"{n}\n" for n in ["n", *numbers]).encode()


def answer(cluster, sql: str = SUM) -> tuple[int, str]:
    """The sum and the warnings, on which every node must agree."""
    lasts = [final(node.api.run(sql)) for node in cluster.nodes]
    [only] = {(last["rows"][0]["n"], " ".join(last.get("warnings", []))) for last in lasts}
    return only


def add_large(cluster, folder, check_every="1h", **options):
    folder_of(folder, {f"day={n % 2}/{n}.csv": "n\n1\n" for n in range(LARGE)})
    cluster.add_table("t", folder, check_every=check_every, **options)
    return folder


def through_postgres(cluster, sql: str) -> tuple[list, str]:
    with psycopg.connect(cluster.nodes[-1].postgres, password=cluster.api.token) as connection:
        notices = []
        connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        return connection.execute(sql).fetchall(), " ".join(notices)


@pytest.mark.parametrize("suffix", ["parquet", "csv"])
def test_a_small_table_is_current_for_every_query(cluster, tmp_path, suffix):
    folder_of(tmp_path, {f"monday.{suffix}": content(suffix, [1])})
    cluster.add_table("t", tmp_path)
    cluster.add_table("one", tmp_path / f"monday.{suffix}")
    first = cluster.api.run(SUM)[0]["as_of"]["t"]
    folder_of(tmp_path, {"_SUCCESS": "x", ".staging/a.csv": "n\n2\n", "empty.csv": "", "README.md": "x"})
    assert cluster.api.run(SUM)[0]["as_of"]["t"]["version"] == first["version"]

    folder_of(tmp_path, {f"day=2/tuesday.{suffix}": content(suffix, [10])})
    written, second = datetime.now(UTC), cluster.api.run(SUM)[0]["as_of"]["t"]
    assert second["current"]
    assert second["version"] != first["version"]
    assert written <= datetime.fromisoformat(second["time"]) <= datetime.now(UTC)
    assert answer(cluster) == (11, "")
    assert answer(cluster, SUM.replace("FROM t", "FROM one")) == (1, "")

    folder_of(tmp_path, {f"monday.{suffix}": content(suffix, [2])})
    assert answer(cluster, SUM.replace("FROM t", "FROM one")) == (2, "")
    output = cluster.options["allow_output"] / suffix
    cluster.run("sql", SUM, output=output)
    assert final(FIRSTLIGHT.events("sql", SUM, table=f"t={output}"))["rows"] == [{"n": 12}]


def test_a_large_table_says_what_it_is_as_of_and_catches_up_when_it_is_waited_for(cluster, tmp_path):
    add_large(cluster, tmp_path)
    added = datetime.now(UTC)
    folder_of(tmp_path, {"day=0/new.csv": "n\n5\n"})
    as_of = cluster.api.run(SUM)[0]["as_of"]["t"]
    assert not as_of["current"]
    assert datetime.fromisoformat(as_of["time"]) < added
    assert answer(cluster) == (LARGE, "")
    assert "t is read as of" in cluster.firstlight.attempt("sql", SUM, cluster=cluster.urls).stderr
    assert "t is read as of" in through_postgres(cluster, SUM)[1]
    assert firstlight.connect(cluster.folder).sql(SUM).as_of == {"t": as_of}

    for count, node in enumerate(cluster.nodes, 1):
        folder_of(tmp_path, {f"day=0/{node.id}.csv": "n\n1\n"})
        cluster.firstlight.run("table", "wait", "t", cluster=node.api.url)
        assert answer(cluster) == (LARGE + 5 + count, "")


@pytest.mark.parametrize("files", [1, LARGE])
def test_a_table_and_its_sample_grow_with_no_command_or_query(cluster, tmp_path, files):
    def sampled_rows() -> int:
        return cluster.api.json("GET", "/v1/tables/t")["sample"].get("rows") or 0

    small = content("parquet", [0])
    folder_of(tmp_path, {f"{n}.parquet": small if n else content("parquet", range(40_000)) for n in range(files)})
    cluster.add_table("t", tmp_path, sample="1/4", sample_seed=1, check_every="1s")
    cluster.run("table", "wait", "t")
    assert sampled_rows() < 12_000
    folder_of(tmp_path, {"new.parquet": content("parquet", range(40_000, 80_000))})
    wait_until(lambda: sampled_rows() > 18_000, "the sample covers the new file")
    assert answer(cluster) == (sum(range(80_000)), "")


def test_a_parquet_file_without_its_footer_is_left_for_later_but_not_for_ever(cluster, tmp_path):
    folder_of(tmp_path, {"a.parquet": content("parquet", [1])})
    cluster.add_table("t", tmp_path)
    whole = content("parquet", [10])
    folder_of(tmp_path, {"b.parquet": whole[:-20], "c.parquet": content("parquet", [100])})
    for _ in range(2):
        total, warning = answer(cluster)
        assert total == 101
        assert "b.parquet is left out for now" in warning
        cluster.add_table("t", tmp_path)

    os.utime(tmp_path / "b.parquet", (0, time.time() - 3600))
    assert "b.parquet is corrupt" in cluster.fail("sql", SUM)
    folder_of(tmp_path, {"b.parquet": whole})
    assert answer(cluster) == (111, "")


def test_every_client_names_a_text_file_that_is_still_open(cluster, tmp_path):
    cluster.add_table("t", folder_of(tmp_path, {"monday.csv": "n\n1\n"}))
    with (tmp_path / "tuesday.csv").open("w") as file:
        print("n\n1", end="", file=file, flush=True)
        assert answer(cluster)[0] == 1
        assert "tuesday" in cluster.firstlight.attempt("sql", SUM, format="csv", cluster=cluster.urls).stderr
        assert "tuesday" in cluster.firstlight.attempt("table", "list", cluster=cluster.urls).stderr
        with pytest.warns(UserWarning, match="tuesday"):
            exact = firstlight.connect(cluster.folder).sql(SUM).exact()
        assert "tuesday" in repr(exact)
        assert "tuesday" in exact.to_pandas().attrs["warnings"][0]
        assert b"tuesday" in cluster.api.result(exact.job).schema.metadata[b"warnings"]
        assert "tuesday" in through_postgres(cluster, SUM)[1]
        with running_chromium() as browser:
            tab = Tab(browser)
            tab.sign_in(cluster.api)
            tab.run(SUM)
            tab.wait_for("tuesday")
        print("0", file=file)
    assert answer(cluster) == (11, "")


def test_a_program_may_add_a_file_that_it_has_flushed_and_not_closed(cluster, tmp_path):
    with (tmp_path / "t.csv").open("w") as file:
        print("n\n7", file=file, flush=True)
        cluster.add_table("t", file.name)
        assert answer(cluster) == (7, "")


@pytest.mark.parametrize("is_large", [False, True])
@pytest.mark.parametrize(
    ("name", "data"), [("b.orc", b"ORC"), ("b.parquet", content("parquet", [1])), ("b.csv", b"n\nmany\n")], ids=range(3)
)
def test_a_file_that_cannot_be_taken_in_fails_queries_by_name_until_it_is_moved(
    cluster, tmp_path, name, data, is_large
):
    if is_large:
        add_large(cluster, tmp_path)
    else:
        cluster.add_table("t", folder_of(tmp_path, {"a.csv": f"n\n{LARGE}\n"}))
    folder_of(tmp_path, {name: data})
    if is_large:
        assert name in cluster.fail("table", "wait", "t")
    assert name in cluster.fail("sql", SUM)
    assert name in cluster.api.json("GET", "/v1/tables/t")["source"]["error"]
    (tmp_path / name).rename(tmp_path / f"_{name}")
    if is_large:
        cluster.run("table", "wait", "t")
    assert answer(cluster) == (LARGE, "")


@pytest.mark.parametrize("suffix", ["parquet", "csv"])
@pytest.mark.parametrize("outputs", [1, 2])
@pytest.mark.parametrize("is_seen_whole", [True, False])
def test_rows_count_once_at_every_step_of_a_compaction(cluster, tmp_path, suffix, outputs, is_seen_whole):
    def write(name: str, numbers) -> None:
        folder_of(tmp_path, {f"day=1/{name}.{suffix}": content(suffix, numbers)})

    for part in range(5):
        write(f"part-{part}", range(100 * part, 100 * part + 100))
    cluster.add_table("t", tmp_path, follow_removals=True, overlaps="compaction")
    total = sum(range(500))
    for output in range(outputs):
        write(f"merged-{output}", range(399 - output, -1, -outputs))
    if is_seen_whole:
        assert answer(cluster)[0] == total
        write("part-5", [1000])
        total += 1000
        assert answer(cluster)[0] == total
        assert "merged-0" in answer(cluster)[1]
    for part in range(4):
        (tmp_path / f"day=1/part-{part}.{suffix}").unlink()
        assert answer(cluster)[0] == total
    assert answer(cluster) == (total, "")


@pytest.mark.parametrize("suffix", ["parquet", "csv"])
def test_a_compaction_may_have_inputs_that_are_as_new_as_its_output(cluster, tmp_path, suffix):
    cluster.add_table("t", folder_of(tmp_path, {f"1.{suffix}": content(suffix, [1])}), overlaps="compaction")
    folder_of(tmp_path, {f"2.{suffix}": content(suffix, [2]), f"all.{suffix}": content(suffix, [1, 2])})
    assert answer(cluster)[0] == 3
    (tmp_path / f"1.{suffix}").unlink()
    assert f"1.{suffix} is gone" in cluster.fail("sql", SUM)


@pytest.mark.parametrize("suffix", ["parquet", "csv"])
def test_a_new_file_with_the_size_and_bounds_of_older_ones_is_no_compaction_unless_it_has_their_rows(
    cluster, tmp_path, suffix
):
    folder_of(tmp_path, {f"a.{suffix}": content(suffix, [1, 2]), f"b.{suffix}": content(suffix, [3, 9])})
    cluster.add_table("t", tmp_path, overlaps="compaction")
    folder_of(tmp_path, {f"c.{suffix}": content(suffix, [1, 2, 4, 9])})
    assert answer(cluster) == (31, "")
    folder_of(tmp_path, {f"d.{suffix}": content(suffix, [1, 2, 3, 9])})
    assert answer(cluster)[0] == 31
    cluster.add_table("t", tmp_path)
    assert answer(cluster)[0] == 31
    cluster.add_table("t", tmp_path, reset=True)
    assert answer(cluster) == (46, "")


QUARTERS = [range(first, 2000, 4) for first in range(4)]


def write_numbered(folder, stem: str, suffix: str, parts, first: int = 0):
    return folder_of(folder, {f"{stem}-{n}.{suffix}": content(suffix, it) for n, it in enumerate(parts, first)})


@pytest.mark.parametrize("suffix", ["parquet", "csv"])
@pytest.mark.parametrize(
    ("inputs", "outputs"),
    [
        pytest.param(range(4), [range(700), range(700, 2000)], id="one output at a time"),
        pytest.param(range(4), [range(n, n + 500) for n in range(0, 2000, 500)], id="as many outputs as inputs"),
        pytest.param([0, 2], [range(0, 2000, 2)], id="every other file"),
        pytest.param([0, 3], [[*QUARTERS[0], *QUARTERS[3]]], id="the outermost files"),
    ],
)
def test_a_compaction_is_recognised_by_its_rows(cluster, tmp_path, suffix, inputs, outputs):
    cluster.add_table(
        "t", write_numbered(tmp_path, "part", suffix, QUARTERS), follow_removals=True, overlaps="compaction"
    )
    for number, rows in enumerate(outputs):
        write_numbered(tmp_path, "merged", suffix, [rows], number)
        total, warning = answer(cluster)
        assert (total, "merged-0" in warning) == (sum(range(2000)), True)
    for number in inputs:
        (tmp_path / f"part-{number}.{suffix}").unlink()
        assert answer(cluster)[0] == sum(range(2000))
    assert answer(cluster) == (sum(range(2000)), "")


def test_a_compaction_may_spell_its_text_otherwise(cluster, tmp_path):
    cluster.add_table(
        "t", write_numbered(tmp_path, "part", "csv", QUARTERS), follow_removals=True, overlaps="compaction"
    )
    write_numbered(tmp_path, "merged", "csv", [[f'"{n}"' for n in range(2000)]])
    for number in range(4):
        assert answer(cluster)[0] == sum(range(2000))
        (tmp_path / f"part-{number}.csv").unlink()
    assert answer(cluster) == (sum(range(2000)), "")


@pytest.mark.parametrize("suffix", ["parquet", "csv"])
def test_a_compaction_that_drops_rows_is_held_back(cluster, tmp_path, suffix):
    cluster.add_table("t", write_numbered(tmp_path, "part", suffix, QUARTERS), overlaps="compaction")
    write_numbered(tmp_path, "merged", suffix, [range(1900)])
    assert answer(cluster)[0] == sum(range(2000))
    for number in range(4):
        (tmp_path / f"part-{number}.{suffix}").unlink()
        assert "is gone" in cluster.fail("sql", SUM)
    cluster.add_table("t", tmp_path)
    assert answer(cluster) == (sum(range(1900)), "")


@pytest.mark.parametrize("suffix", ["parquet", "csv"])
def test_a_table_may_be_added_in_the_middle_of_a_compaction(cluster, tmp_path, suffix):
    write_numbered(tmp_path, "part", suffix, [*QUARTERS, range(2000)])
    for reset, times in [(None, 1), (True, 2)]:
        cluster.add_table(f"first_{suffix}", tmp_path, reset=reset, overlaps="compaction")
        assert answer(cluster, SUM.replace("FROM t", f"FROM first_{suffix}"))[0] == times * sum(range(2000))


@pytest.mark.parametrize("suffix", ["parquet", "csv"])
def test_a_local_query_reads_a_merged_file_as_well_as_its_parts(tmp_path, suffix):
    assert_right(write_numbered(tmp_path, "part", suffix, [*QUARTERS, range(2000)]), SUM, [(2 * sum(range(2000)),)])


@pytest.mark.parametrize("suffix", ["parquet", "csv"])
@pytest.mark.parametrize(
    ("older", "new"),
    [
        pytest.param(QUARTERS, QUARTERS[1], id="a copy of one file"),
        pytest.param(QUARTERS[:3], [7, *range(0, 1900, 2)], id="one new row"),
        pytest.param(QUARTERS, list(range(50)) * 9, id="few different rows"),
        pytest.param(QUARTERS * 2, range(900), id="rows that recur anyway"),
    ],
)
def test_an_append_may_repeat_older_rows(cluster, tmp_path, suffix, older, new):
    cluster.add_table("t", write_numbered(tmp_path, "part", suffix, older))
    write_numbered(tmp_path, "new", suffix, [new])
    assert answer(cluster) == (sum(map(sum, [*older, new])), "")


@pytest.mark.parametrize("suffix", ["parquet", "csv"])
def test_a_lost_file_fails_by_name_only_the_queries_that_need_it(cluster, tmp_path, suffix):
    files = {f"day={day}/{day}.{suffix}": content(suffix, [10**day] * 50) for day in range(3)}
    cluster.add_table("t", folder_of(tmp_path, files), sample="1/2")
    cluster.run("table", "wait", "t")
    lost = f"day=1/1.{suffix}"
    (tmp_path / lost).unlink()
    folder_of(tmp_path, {f"day=3/3.{suffix}": content(suffix, [7])})
    assert f"{lost} is gone" in cluster.fail("sql", SUM)
    assert f"{lost} is gone" in cluster.fail("sql", SUM, until_error="50%")
    in_lost_file = "SELECT count(*) FROM t WHERE day = 0 AND n + 9 IN (SELECT n FROM t)"
    assert f"{lost} is gone" in cluster.fail("sql", in_lost_file)
    assert lost in cluster.firstlight.attempt("table", "list", cluster=cluster.urls).stderr
    cluster.run("table", "wait", "t")
    assert answer(cluster, f"{SUM} WHERE day <> 1") == (5057, "")

    folder_of(tmp_path, {lost: files[lost]})
    assert answer(cluster) == (5557, "")
    (tmp_path / lost).unlink()
    cluster.add_table("t", tmp_path)
    assert answer(cluster) == (5057, "")


@pytest.mark.parametrize("suffix", ["parquet", "csv"])
def test_a_table_that_follows_removals_keeps_its_columns_when_its_last_file_expires(cluster, tmp_path, suffix):
    folder_of(tmp_path, {f"a.{suffix}": content(suffix, [1])})
    cluster.add_table("t", tmp_path, sample=None, follow_removals=True)
    (tmp_path / f"a.{suffix}").unlink()
    assert answer(cluster) == (None, "")
    folder_of(tmp_path, {f"b.{suffix}": content(suffix, [2])})
    assert answer(cluster) == (2, "")
    cluster.run("table", "wait", "t")


@pytest.mark.parametrize("follows", [False, True])
def test_a_job_whose_file_is_gone_ends_with_a_typed_error(cluster, tmp_path, follows):
    add_large(cluster, tmp_path, follow_removals=follows)
    (tmp_path / "day=1/777.csv").unlink()
    started, *_, error = cluster.api.run(SUM)
    assert (error["type"], error["code"], error.get("resubmit", False)) == ("error", "table_changed", follows)
    assert "777.csv is gone" in error["message"]
    assert list(cluster.nodes[1].api.watch(started["job"]))[-1] == error
    assert "777.csv is gone" in cluster.fail("watch", started["job"])
    assert answer(cluster, f"{SUM} WHERE day = 0") == (LARGE // 2, "")
    assert "code" not in cluster.api.run("SELECT sum((n || 'x')::INT) FROM t WHERE day = 0")[-1]


def test_every_client_submits_such_a_job_again_and_says_so(cluster, tmp_path):
    add_large(cluster, tmp_path, follow_removals=True)
    (tmp_path / "day=1/701.csv").unlink()
    done = cluster.firstlight.attempt("sql", SUM, format="csv", cluster=cluster.urls)
    assert done.stdout.split() == ["n", str(LARGE - 1)]
    assert "submitted again" in done.stderr

    (tmp_path / "day=1/703.csv").unlink()
    output = cluster.options["allow_output"] / "again"
    events = cluster.sql(SUM, output=output)
    steps = [event.get("state", event["type"]) for event in events]
    assert [step for step in steps if step in ("started", "resubmitted")] == ["started", "resubmitted", "started"]
    assert final(FIRSTLIGHT.events("sql", SUM, table=f"t={output}"))["rows"] == [{"n": LARGE - 2}]

    (tmp_path / "day=1/705.csv").unlink()
    with pytest.warns(UserWarning, match="submitted again"):
        assert firstlight.connect(cluster.folder).sql(SUM).to_arrow().to_pylist() == [{"n": LARGE - 3}]

    (tmp_path / "day=1/707.csv").unlink()
    rows, notices = through_postgres(cluster, SUM)
    assert rows == [(LARGE - 4,)]
    assert "submitted again" in notices

    (tmp_path / "day=1/709.csv").unlink()
    with running_chromium() as browser:
        tab = Tab(browser)
        tab.sign_in(cluster.api)
        tab.run(SUM)
        tab.wait_until_exact()
        tab.wait_for("submitted again")
        tab.wait_for("t is read as of")
        assert list(cluster.api.watch(tab.job))[-1]["rows"] == [{"n": LARGE - 5}]


def test_an_estimate_that_ends_its_job_is_not_of_files_that_were_replaced(on_s3):
    """Every file of a cached table is replaced, and the store takes 0.3 s a request."""
    cluster, s3, proxy = on_s3

    def fill(lowest: int) -> None:
        values = np.random.default_rng(0).integers(lowest, lowest + 100, 100_000)
        for number in range(20):
            s3.write(f"t/{number}.parquet", parquet({"v": values}, row_group_size=5000))

    fill(0)
    cluster.add_table("t", f"{s3.url}/t")
    assert cluster.sql("SELECT avg(v) AS v FROM t")[-1]["rows"][0]["v"] < 100
    fill(1000)
    proxy.delay_s = 0.3
    assert cluster.sql("SELECT avg(v) AS v FROM t", until_error="5%")[-1]["rows"][0]["v"] > 1000


def test_an_object_joins_the_only_one_of_its_folder_and_a_cached_copy_does_not_stand_in_for_a_lost_one(on_s3):
    cluster, s3, _ = on_s3
    s3.write("t/monday.csv", b"n\n1\n")
    cluster.add_table("t", f"{s3.url}/t/")
    cluster.add_table("one", f"{s3.url}/t/monday.csv")
    s3.write("t/tuesday.csv", b"n\n2\n")
    assert answer(cluster) == (3, "")
    assert answer(cluster, SUM.replace("FROM t", "FROM one")) == (1, "")
    s3.write("t/renamed.csv", b"n\n2\n")
    s3.delete("t/tuesday.csv")
    for sql in (SUM, f"SELECT ({SUM}) FROM one"):
        assert "tuesday.csv is gone" in cluster.fail("sql", sql)


def test_a_query_of_a_large_table_waits_for_a_slow_listing_of_a_small_one(on_s3, tmp_path):
    """Nobody would submit this job again."""
    cluster, s3, proxy = on_s3
    folder_of(tmp_path / "large", {f"{number}.csv": content("csv", [number]) for number in range(LARGE)})
    cluster.add_table("large", tmp_path / "large", sample="off")
    s3.write("t/monday.parquet", content("parquet", [1]))
    cluster.add_table("t", f"{s3.url}/t")
    joined = "SELECT sum(n)::BIGINT AS n FROM large JOIN t USING (n)"
    assert answer(cluster, joined) == (1, "")
    s3.write("t/tuesday.parquet", content("parquet", [2]))
    proxy.delay_s = 0.3
    started, *_, last = cluster.api.watch(cluster.api.submit(joined))
    assert started["as_of"]["t"]["current"]
    assert (last["type"], last["rows"]) == ("final", [{"n": 3}])


def test_a_job_that_starts_while_its_store_is_down_gives_no_exact_answer_that_lacks_a_file(on_s3):
    cluster, s3, proxy = on_s3
    s3.write("t/monday.parquet", content("parquet", [1]))
    cluster.add_table("t", f"{s3.url}/t")
    assert answer(cluster) == (1, "")
    proxy.chances = {"fail": 1}
    s3.write("t/tuesday.parquet", content("parquet", [2]))
    events = cluster.api.watch(cluster.api.submit(SUM))
    assert not next(events)["as_of"]["t"]["current"]
    proxy.chances = {}
    *_, error = events
    assert (error["type"], error["code"], error["resubmit"]) == ("error", "table_changed", True)
    assert final(cluster.sql(SUM))["rows"] == [{"n": 3}]


def test_a_rush_shares_its_listings_and_a_large_table_is_not_listed_at_all(on_s3):
    cluster, s3, proxy = on_s3

    def listings() -> int:
        return sum("list-type" in line for line in proxy.requests.copy().elements())

    s3.write("t/0.csv", b"n\n1\n")
    cluster.add_table("t", f"{s3.url}/t", check_every="1h")
    assert answer(cluster) == (1, "")
    proxy.requests.clear()
    proxy.delay_s, began = 0.5, time.monotonic()
    with ThreadPoolExecutor(80) as pool:
        list(pool.map(lambda _: cluster.api.json("POST", "/v1/explain", {"sql": SUM}), range(80)))
        # One listing at a time, and perhaps a hedge of each.
        assert 1 <= listings() <= 2 * (time.monotonic() - began) / proxy.delay_s

        proxy.delay_s = 0
        list(pool.map(lambda n: s3.write(f"t/{n}.csv", b""), range(1, LARGE)))
    cluster.add_table("t", f"{s3.url}/t")
    proxy.requests.clear()
    assert answer(cluster) == (1, "")
    assert listings() == 0


def test_adding_a_table_again_keeps_its_options_until_they_are_reset(cluster, tmp_path):
    def options() -> tuple:
        table = cluster.api.json("GET", "/v1/tables/t")
        sample, source = table["sample"] or {}, table["source"]
        reading = [column["name"] for column in table["columns"]]
        return reading, sample.get("one_in"), sample.get("sample_by"), source["follow_removals"], source["check_every"]

    table = folder_of(tmp_path / "t", {"a.csv": "1E3:1\n1000:2\nbad\n"})
    reading = {"schema": "bay VARCHAR, n INT", "header": "none", "delimiter": ":", "skip_bad_records": True}
    cluster.add_table("t", table, sample="1/3", sample_by="bay", follow_removals=True, check_every="5m", **reading)
    folder_of(table, {"b.csv": "1000:4\n"})
    cluster.run("table", "add", "t", f"{table}/")
    firstlight.connect(cluster.folder).add_table("t", table)
    assert options() == (["bay", "n"], 3, "bay", True, "5m")
    last = final(cluster.sql("SELECT count(DISTINCT bay) AS bays, sum(n)::INT AS n FROM t"))
    assert (last["rows"], last["skipped_records"]) == ([{"bays": 2, "n": 7}], 1)

    cluster.run("table", "add", "t", table, "--follow-removals=false", sample="off")
    cluster.run("table", "add", "t", table)
    assert options() == (["bay", "n"], None, None, False, "5m")
    cluster.run("table", "add", "t", table, sample_by="n")
    assert options() == (["bay", "n"], 9, "n", False, "5m")

    folder_of(table, {"a.csv": "x\n1\n", "b.csv": "x\n2\n"})
    cluster.run("table", "add", "t", table, reset=True)
    assert options() == (["x"], 9, None, False, "1m")
    cluster.run("table", "add", "t", table, schema="x VARCHAR", follow_removals=True)
    cluster.run("table", "add", "t", folder_of(tmp_path / "other", {"a.csv": "y\n1\n"}))
    assert options() == (["y"], 9, None, False, "1m")
    assert "from a second to a week" in cluster.fail("table", "add", "t", table, check_every="1ms")
