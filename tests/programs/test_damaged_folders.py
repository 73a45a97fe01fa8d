"""A task counts only if its folder stayed whole. The first task does the damage itself, so that none is mistimed."""

import pytest

from support.bugs import control, known_bug
from support.small_jobs import cluster_in, commands, ending, last_event, submit, write_lines

KEEP = {"keep.txt": "k\n"}
DAMAGES = {
    "files_deleted": "find {scratch} -type f -delete",
    "folder_deleted": "rm -rf {scratch}",
    "link_deleted": "rm keep.txt",
    "file_emptied": "chmod u+w keep.txt; : > keep.txt",
    "file_overwritten": "sleep 0.05; chmod u+w keep.txt; echo z > keep.txt",
}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with cluster_in(tmp_path_factory.mktemp("nodes"), nodes=1, threads=1, memory="512MiB") as running:
        yield running


def run(cluster, tmp_path, mapper: str, reducer: str = "wc -l", files: dict[str, str] = KEEP) -> str:
    """The job's one line, or else its error."""
    body = commands(write_lines(tmp_path / "lines", 5, 100), mapper, reducer, files, reducers=1, blocking=True)
    last = last_event(cluster, submit(cluster, body))
    return last["rows"][0]["key"] if last["type"] == "final" else ending(last)


def once(cluster, tmp_path, damage: str) -> str:
    return f"if mkdir {tmp_path}/done; then {DAMAGES[damage].format(scratch=cluster.nodes[0].dir / 'programs')}; fi"


@pytest.mark.parametrize("role", ["mapper", "reducer"])
@pytest.mark.parametrize("damage", DAMAGES)
def test_a_task_whose_file_is_damaged_is_run_again(cluster, tmp_path, role, damage):
    keep = f"{once(cluster, tmp_path, damage)}; grep -F -f keep.txt"
    steps = [f"{keep} | cat"] if role == "mapper" else ["cat", f"{keep} | wc -l"]
    assert run(cluster, tmp_path, *steps) == "500"
    assert (tmp_path / "done").exists()


def test_a_task_whose_own_temporary_file_is_deleted_is_run_again(cluster, tmp_path):
    mapper = f"cat > held; {once(cluster, tmp_path, 'files_deleted')}; cat held | cat"
    assert run(cluster, tmp_path, mapper, files={}) == "500"


@pytest.mark.parametrize("pattern", ["*.tmp", control("*.log")])
def test_a_task_is_run_again_if_a_cleaner_takes_only_its_temporary_file(cluster, tmp_path, pattern):
    clean = f"find {cluster.nodes[0].dir / 'programs'} -name '{pattern}' -delete"
    found = int(run(cluster, tmp_path, f"cat > held.tmp; mkdir {tmp_path}/done && {clean}; cat held.tmp | cat"))
    assert found == 500, f"it counted {found}"


@pytest.mark.parametrize("pattern", ["*.tmp", control("*.log")])
@known_bug("programs-discarded-error-hides-a-loss", match="it counted")
def test_a_cleaner_costs_no_records_though_the_command_discards_its_errors(cluster, tmp_path, pattern):
    clean = f"find {cluster.nodes[0].dir / 'programs'} -name '{pattern}' -delete"
    mapper = f"exec 2>/dev/null; cat > held.tmp; mkdir {tmp_path}/done && {clean}; cat held.tmp | cat"
    found = int(run(cluster, tmp_path, mapper))
    assert found == 500, f"it counted {found}"


@pytest.mark.parametrize("tidying", ["rm keep.txt", 'rm -rf "$TMPDIR"', "chmod 400 keep.txt", "touch keep.txt"])
def test_a_command_may_tidy_its_own_folder(cluster, tmp_path, tidying):
    assert run(cluster, tmp_path, f"grep -F -f keep.txt; {tidying}") == "500"


def test_a_command_that_always_spoils_the_jobs_file_fails_the_job(cluster, tmp_path):
    mapper = f"grep -F -f keep.txt | cat; {DAMAGES['file_emptied']}"
    assert "must copy such a file" in run(cluster, tmp_path, mapper)
