"""A table that is saved from an answer keeps what that answer warned of."""

import shutil

from support.cluster import running_cluster
from support.events import final
from support.files import FIRSTLIGHT, SMALL, folder_of


def test_a_saved_table_keeps_its_warnings_and_skipped_records(tmp_path):
    def warnings_of(table: str) -> list[str]:
        return final(cluster.api.run(f"FROM {table}")).get("warnings", [])

    folder = folder_of(tmp_path / "files", {"monday.csv": "n\n1\nmany\n2\n"})
    with running_cluster(FIRSTLIGHT, tmp_path, nodes=1, **SMALL) as cluster:
        cluster.add_table("t", folder, schema="n INT", skip_bad_records=True)
        with (folder / "tuesday.csv").open("w") as file:
            print("n\n1", end="", file=file, flush=True)
            final(cluster.api.run("CREATE TABLE total AS SELECT sum(n) AS n FROM t"))
        unfinished, skipped = kept = warnings_of("total")
        assert "1 bad records were skipped" in skipped
        assert "tuesday.csv" in unfinished

        final(cluster.api.run("CREATE TABLE copy AS FROM total"))
        final(cluster.api.run("CREATE TABLE clean AS SELECT 1 AS n"))
        cluster.down()
        shutil.rmtree(cluster.store_folder / "indexes")
        cluster.up()
        assert [warnings_of(table) for table in ("total", "copy", "clean")] == [kept, kept, []]
