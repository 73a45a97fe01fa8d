"""The clients that `--samples` adds: two run jobs on a table with a kept sample, one keeps rebuilding a sample, and
one keeps extending another. With `--stream`, one more keeps the sample of the stream's table up to date.

The tables have the files of `parcels` whenever they are queried, so their answers are judged as any others are.
"""

import shutil
import sys
from collections.abc import Iterator
from dataclasses import replace
from functools import partial
from pathlib import Path

from faults.chaos import checks, flow, load
from faults.chaos.clients import Client
from faults.chaos.record import Record, Request
from faults.chaos.rigs import Rig
from faults.chaos.run import Activity, Run
from support.events import Event, final, parse_events
from support.processes import wait_until
from support.tables import Table

SAMPLED, RESAMPLED, EXTENDED = "sampled", "resampled", "extended"
# So dense that a job spends half of its time in the sample, and that the sample has two levels.
SHARE = "1/2"
# The sample is rebuilt many times, and the shared store must have room for every copy.
RESAMPLED_SHARE = "1/32"
MUST_USE_SAMPLE = "with a sample"

WITH_PAYERS = """SELECT id % 11 AS batch, count(*) AS records, sum(id) AS ids
    FROM (SELECT id FROM parcels {} UNION ALL SELECT payer FROM payers) GROUP BY 1"""
IDS_BY_BATCH = "SELECT (id % 7)::VARCHAR AS key, sum(id)::VARCHAR AS value FROM parcels GROUP BY 1"


def prepare(run: Run, folder: Path) -> dict[str, Activity]:
    """Adds the tables, and gives the clients' activities."""
    rig, parcels = run.rig, run.tables["parcels"]
    _insist(rig, "add", SAMPLED, parcels.path, sample=SHARE, sample_seed=1)
    _insist(rig, "wait", SAMPLED)
    copy = Table(shutil.copytree(parcels.path, folder / EXTENDED))
    run.tables |= {SAMPLED: parcels, RESAMPLED: parcels, EXTENDED: parcels}
    pipelines = (
        load.Question("a Python program", IDS_BY_BATCH, {"reducers": 3}, submission=_python_job()),
        load.Question("a join of two large tables", load.PAID, load.IN_STAGES),
        load.Question("an aggregate of a union", WITH_PAYERS, load.IN_STAGES),
    )
    return {
        "estimator": ask,
        "stager": partial(ask_in_turn, questions=pipelines),
        "resampler": lambda client: rebuild(client, parcels),
        "extender": lambda client: extend(client, parcels, copy),
    } | ({"stream sampler": follow_the_stream} if "stream" in run.offers else {})


def ask_in_turn(client: Client, questions: tuple[load.Question, ...]) -> None:
    asked = sum(request.key.startswith(f"{client.name}-") for request in list(client.record.requests))
    question = _asked_of(SAMPLED, questions[asked % len(questions)], MUST_USE_SAMPLE)
    client.run_over_http(question, every="200ms", receipt=True)


def ask(client: Client) -> None:
    question = client.random.choice([it for it in load.QUESTIONS if not it.options.get("blocking")])
    client.run_over_http(_asked_of(SAMPLED, question, MUST_USE_SAMPLE), every="200ms", receipt=True)


def rebuild(client: Client, parcels: Table) -> None:
    """Adds the table again with a new seed, and queries it both during the build and after it."""
    seed = client.random.getrandbits(32)
    _insist(client.rig, "add", RESAMPLED, parcels.path, sample=RESAMPLED_SHARE, sample_seed=seed)
    # With no costly filter, so that this client spends its time on builds.
    client.filter_cost = 0
    client.run_over_http(_asked_of(RESAMPLED, load.SMALL_STATE, "during a build"), receipt=True)
    _insist(client.rig, "wait", RESAMPLED)
    client.run_over_http(_asked_of(RESAMPLED, load.SMALL_STATE, MUST_USE_SAMPLE), receipt=True)


def extend(client: Client, parcels: Table, copy: Table) -> None:
    """Adds the table without one of its files and then with it, and queries it both during the extension and after it.

    With a new seed, the sample is simply extended. With the old one, it still has rows of the file's former copy, and
    is merged into the extension.
    """
    file = client.random.choice(copy.files())
    file.unlink()
    options = {"sample": RESAMPLED_SHARE, "sample_seed": client.random.choice([None, client.random.getrandbits(32)])}
    _insist(client.rig, "add", EXTENDED, copy.path, **options)
    _insist(client.rig, "wait", EXTENDED)
    shutil.copy(parcels.path / file.name, file)
    _insist(client.rig, "add", EXTENDED, copy.path, **options)
    client.filter_cost = 0
    client.run_over_http(_asked_of(EXTENDED, load.SMALL_STATE, "during an extension"), receipt=True)
    _insist(client.rig, "wait", EXTENDED)
    client.run_over_http(_asked_of(EXTENDED, load.SMALL_STATE, MUST_USE_SAMPLE), receipt=True)


def follow_the_stream(client: Client) -> None:
    """Records a count of the stream's table that may use its sample, between two that cannot."""

    def count(**options) -> list[Event]:
        sql = f"SELECT count(*) AS n, count(DISTINCT id) AS ids FROM {flow.STREAM}"
        arguments = {"cluster": ",".join(client.rig.urls), "format": "jsonl", **options}
        # A command prints nothing if it reached no node.
        return wait_until(lambda: parse_events(client.rig.firstlight.attempt("sql", sql, **arguments).stdout), sql)

    _insist(client.rig, "wait", flow.STREAM)
    counts = [count(blocking=True), count(receipt=True), count(blocking=True)]
    used_sample = bool(counts[1][0].get("plan", {}).get("sample"))
    client.record.flow.sampled_counts.append([used_sample, *(final(events)["rows"][0] for events in counts)])


def problems_of(record: Record) -> Iterator[str]:
    """A sample that is known to be built is used. And a test of the test: faults struck jobs that were using one."""
    for request in (it for it in record.requests if it.question.endswith(MUST_USE_SAMPLE)):
        if request.latest("started") and not _uses_sample(request):
            yield f"{request.key} (job {request.job}) did without a sample that had been built"
    if not any(_uses_sample(it) for fault in record.faults for it in checks.jobs_struck_by(fault, record)):
        yield "no fault struck a job that had a sample"
    for kind in ("Python", "join of two", "union"):
        if not any(kind in it.question and it.latest("started") and _uses_sample(it) for it in record.requests):
            yield f"no job of this kind had a sample: {kind}"
    if sum(RESAMPLED in it.plain_sql and it.question.endswith(MUST_USE_SAMPLE) for it in record.requests) < 2:
        yield "the sample was never rebuilt"
    if sum(EXTENDED in it.plain_sql and it.question.endswith(MUST_USE_SAMPLE) for it in record.requests) < 2:
        yield "the sample was extended less than twice"
    if record.flow:
        for _, before, sampled, after in record.flow.sampled_counts:
            if sampled["n"] != sampled["ids"] or not before["n"] <= sampled["n"] <= after["n"]:
                yield f"with its sample the stream's table had {sampled}, between {before} and {after}"
        if sum(used_sample for used_sample, *_ in record.flow.sampled_counts) < 2:
            yield "the stream's sample was used less than twice"


def _python_job() -> dict:
    """The submission of a Python job on the sampled table, as the package in this clone makes it."""
    clone = Path(__file__).parents[3]
    sys.path += [str(clone / "python"), str(clone / "tests" / "programs" / "jobs")]
    import functions
    from firstlight import Job, program

    job = Job(functions.slow_ids_by_batch, functions.total)
    return program.submission(job, program.Table(SAMPLED, ["id"]), files=(), python=None, timeout="2m")


def _uses_sample(request: Request) -> bool:
    return bool(request.latest("started").get("plan", {}).get("sample"))


def _asked_of(table: str, question: load.Question, when: str) -> load.Question:
    return replace(question, name=f"{question.name}, {when}", template=question.template.replace("parcels", table))


def _insist(rig: Rig, *words, **options) -> None:
    """Repeats a `table` command until it succeeds, since it may meet a fault. Waiting for a failed build never does."""
    done = None

    def succeeds() -> bool:
        nonlocal done
        done = rig.firstlight.attempt("table", *words, cluster=",".join(rig.urls), **options)
        return done.returncode == 0

    try:
        wait_until(succeeds, f"`table {words[0]} {words[1]}` succeeds")
    except AssertionError as error:
        raise AssertionError(f"{error}: {done.stderr}") from None
