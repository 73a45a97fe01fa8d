"""A table whose files are added, overwritten and removed while it is queried, and the checks of its versions."""

import json
from collections.abc import Callable
from datetime import datetime

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from .statements import Asker
from .workload import SLOW

PARTS, ROWS = 8, 5000
SQL = "SELECT part, edition, count(*) AS n FROM living WHERE {} GROUP BY ALL ORDER BY ALL"
#: `as_of` goes by the cluster's clock, which is not quite the recorder's.
CLOCKS_S = 1


class Follower(Asker):
    def prepare(self) -> None:
        (folder := self.s.out / "living").mkdir()
        for part in range(PARTS):
            self.change(part, part)
        body = {"path": str(folder), "follow_removals": True}
        assert self.s.call("add living", None, self.nodes(), "PUT", "/v1/tables/living", body, timeout=20)[0] == 200

    def change(self, part: int, edition: int | None) -> None:
        """No two editions share a row, so none is a compaction. None removes the file."""
        path, new = self.s.out / "living" / f"{part}.parquet", self.s.out / "living" / ".new"
        if edition is not None:
            ids = np.arange(ROWS + edition) + 10 * ROWS * edition
            pq.write_table(pa.table({"id": ids, "part": [part] * len(ids), "edition": [edition] * len(ids)}), new)
        began = self.s.now()
        path.unlink(missing_ok=True) if edition is None else new.rename(path)
        self.s.note("file changed", part=part, edition=edition, began=began)

    def keep_changing(self) -> None:
        for edition, part in enumerate(self.turns(list(range(PARTS)), pause_s=4), PARTS):
            self.change(part, None if part and self.random.random() < 0.3 else edition)

    def keep_asking(self) -> None:
        for condition in self.turns(["true", "true", SLOW], pause_s=0.8):
            self.s.note("read living", **self.see_to_end({"sql": SQL.format(condition)}))


def judge_versions(of: dict[str, list[dict]], hold: Callable) -> None:
    def was_there(files: dict[int, int], start: float, end: float) -> bool:
        """Whether each file was as the answer has it at some time between these."""
        for part in range(PARTS):
            changes = [it for it in of["file changed"] if it["part"] == part and it["began"] < end]
            replaced = max(0, sum(it["t"] < start for it in changes) - 1)
            if files.get(part) not in [it["edition"] for it in changes[replaced:]]:
                return False
        return True

    answers, epoch = {}, of["run"][0]["epoch"] - of["run"][0]["t"]
    for line in of["read living"]:
        ending, problem = line["ending"] or {}, json.dumps(line)
        if ending.get("type") != "final":
            has_changed = any(line["began"] < it["t"] and it["began"] < line["t"] for it in of["file changed"])
            is_fair = has_changed and ending.get("code") == "table_changed" and ending.get("resubmit")
            hold("P83 only a change ends a job, with resubmit", is_fair, problem=problem)
            continue
        rows, as_of = ending["rows"], line["as_of"]["living"]
        files = {row["part"]: row["edition"] for row in rows}
        is_whole = len(files) == len(rows) and all(row["n"] == ROWS + row["edition"] for row in rows)
        hold("P83 each file is read whole, in one version", is_whole, problem=problem)
        hold("P81 a query sees the folder of its submit", was_there(files, line["began"], line["t"]), problem=problem)
        moment = datetime.fromisoformat(as_of["time"]).timestamp() - epoch
        is_of_then = was_there(files, moment - CLOCKS_S, line["t"]) and moment < line["t"] + CLOCKS_S
        hold("P82 an answer has the files of its as_of", is_of_then, problem=problem)
        hold("P107 one version, one answer", answers.setdefault(as_of["version"], rows) == rows, problem=problem)
