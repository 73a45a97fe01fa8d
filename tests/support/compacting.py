"""A folder whose files a test merges and deletes, and which knows the rows that its table should have."""

from pathlib import Path

from support.files import folder_of, parquet
from support.landing import ending, exact

COUNTS = "SELECT count(id) AS n, count(DISTINCT id) AS ids FROM t"


class Folder:
    """A table's folder, with the ids that each of its files has."""

    def __init__(self, cluster, path: Path, suffix: str = "parquet", follow_removals: bool = True):
        self.cluster, self.path, self.suffix, self.ids = cluster, path, suffix, {}
        for number, name in enumerate("abcd"):
            self.append(name, number)
        cluster.add_table("t", path, reset=True, follow_removals=follow_removals, overlaps="compaction")

    def file(self, name: str) -> Path:
        return self.path / f"{name}.{self.suffix}"

    def write(self, name: str, ids) -> None:
        ids = self.ids[name] = sorted(ids)
        content = parquet({"id": ids}) if self.suffix == "parquet" else "".join(f"{it}\n" for it in ["id", *ids])
        folder_of(self.path, {".writing": content})
        (self.path / ".writing").rename(self.file(name))

    def append(self, name: str, number: int) -> None:
        self.write(name, range(10_000 * (number + 1), 10_000 * (number + 1) + 1000 + 7 * number))

    def merge(self, name: str, *inputs: str) -> None:
        self.write(name, {it for source in inputs for it in self.ids[source]})

    def delete(self, *names: str) -> None:
        for name in names:
            self.file(name).unlink()
            del self.ids[name]

    def rename(self, old: str, new: str) -> None:
        self.file(old).rename(self.file(new))
        self.ids[new] = self.ids.pop(old)

    def check(self) -> None:
        rows = len({it for ids in self.ids.values() for it in ids})
        assert exact(self.cluster, COUNTS) == [{"n": rows, "ids": rows}], list(self.ids)

    def check_refused(self) -> None:
        assert "has some rows that other files have too" in ending(self.cluster, COUNTS).get("message", "")
