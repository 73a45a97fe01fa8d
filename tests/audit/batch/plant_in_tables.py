"""Shows that the checks of saved tables, versions and upgrades can fail, by one planted error at a time."""

import copy
from collections import Counter
from collections.abc import Callable
from pathlib import Path

from .check import Checker

Lines = dict[str, list[dict]]
PLANTS: list[tuple[str, str, Callable[[Lines], None]]] = []


def breaks(promise: str, needs: str) -> Callable:
    return lambda plant: PLANTS.append((promise, needs, plant))


def answered(lines: list[dict], names: list[str] | None = None) -> list[dict]:
    return [it for it in lines if (it["ending"] or {}).get("type") == "final" and it.get("names") == names]


@breaks("P110 a view or saved table is whole", "read saved")
def a_saved_table_lacks_a_row(of: Lines) -> None:
    answered(of["read saved"], ["kept_table"])[-1]["ending"]["rows"][0]["n"] -= 1


@breaks("P110 what was made stays", "read saved")
def a_restart_brings_back_an_old_view(of: Lines) -> None:
    first, *_, last = answered(of["read saved"], ["kept_view"])
    last["ending"] = first["ending"]


@breaks("P110 what was not made is never seen", "read saved")
def a_cancelled_statement_takes_effect(of: Lines) -> None:
    edition = answered(of["read saved"], ["kept_table"])[-1]["ending"]["rows"][0]["edition"]
    next(it for it in of["replaced"] if (it["names"], it["edition"]) == (["kept_table"], edition))["outcome"] = (
        "not made"
    )


@breaks("P110 a statement takes effect once", "step")
def a_retried_statement_runs_twice(of: Lines) -> None:
    answered(of["step"])[0]["ending"] = {"type": "error", "message": "it exists already"}


@breaks("P111 a replacement fails no reader", "read saved")
def a_reader_loses_its_files(of: Lines) -> None:
    answered(of["read saved"], ["kept_table"])[0]["ending"] = {"type": "error", "code": "table_changed"}


@breaks("P112 a commit makes all at once", "read saved")
def half_a_commit_is_seen(of: Lines) -> None:
    answered(of["read saved"], ["pair_table", "pair_view"])[0]["ending"]["rows"][0]["edition"] += 1


@breaks("P81 a query sees the folder of its submit", "read living")
def a_query_reads_an_old_version(of: Lines) -> None:
    first, *_, last = answered(of["read living"])
    last |= {"ending": first["ending"], "as_of": first["as_of"]}


@breaks("P82 an answer has the files of its as_of", "read living")
def an_old_version_is_called_current(of: Lines) -> None:
    first, *_, last = answered(of["read living"])
    first["t"], first["as_of"]["living"]["time"] = last["t"], last["as_of"]["living"]["time"]


@breaks("P83 each file is read whole, in one version", "read living")
def a_file_is_read_in_part(of: Lines) -> None:
    answered(of["read living"])[0]["ending"]["rows"][0]["n"] -= 1


@breaks("P83 only a change ends a job, with resubmit", "read living")
def a_change_fails_a_job_for_good(of: Lines) -> None:
    answered(of["read living"])[0]["ending"] = {"type": "error", "code": "table_changed"}


@breaks("P107 one version, one answer", "read living")
def two_versions_share_a_name(of: Lines) -> None:
    first, *_, last = answered(of["read living"])
    last["as_of"]["living"]["version"] = first["as_of"]["living"]["version"]


@breaks("P122 an upgrade changes no answer", "outliving")
def both_builds_count_a_row(of: Lines) -> None:
    answered(of["outliving"])[0]["ending"]["rows"][0]["n"] += 1


@breaks("P122 a job finishes once", "outliving")
def a_job_starts_again_twice(of: Lines) -> None:
    jobs = [it for it in of["reply"] if it["what"] == "jobs again"][-1]["reply"]
    jobs.append({"job": "another", "state": "finished", "sql": answered(of["outliving"])[0]["sql"]})


@breaks("P122 a job starts again by itself", "outliving")
def the_client_must_submit_again(of: Lines) -> None:
    of["resubmitted"].append(of["outliving"][0] | {"t": of["roll"][0]["t"] + 1})


def broken(checker: Checker) -> Counter:
    checker.tables_and_builds_change_safely()
    return Counter(promise for promise, verdicts in checker.verdicts.items() for it in verdicts if it is not None)


def plant_in_tables(out: Path, lines: list[dict]) -> bool:
    lines = [line for line in lines if line.get("op") is None]
    before, missed = broken(good := Checker(out, lines)), 0
    for promise, _, plant in (it for it in PLANTS if good.of[it[1]]):
        plant((bad := Checker(out, copy.deepcopy(lines))).of)
        is_caught = broken(bad)[promise] > before[promise]
        missed += not is_caught
        print(f"{'caught' if is_caught else 'MISSED'}  {plant.__name__:<40}{promise}")
    return not missed
