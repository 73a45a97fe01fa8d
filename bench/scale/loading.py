"""Fills the store with the day's table, and brings the oracle's partial results from the nodes to the client."""

import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from pyarrow.fs import FileSelector, FileType, S3FileSystem

from bench.scale.machines import Site, wait_for, wait_for_nearly_all
from bench.scale.oracle import join_partials
from bench.scale.shares import answer_share, write_share
from bench.scale.workload import Workload
from support import s3
from support.binary import Firstlight

TABLES, PARTIALS, READY = (f"{s3.BUCKET}/{name}" for name in ("tables", "partials", "ready"))
VOLUMES_PER_STORE = 8
LOADING_S, STRAGGLERS_S = 300, 90


def _store(host: str) -> S3FileSystem:
    endpoint = {"scheme": "http", "endpoint_override": f"{host}:{s3.S3_PORT}", "region": "us-east-1"}
    return S3FileSystem(access_key=s3.KEY, secret_key=s3.SECRET, request_timeout=60, **endpoint)


def _names(store: S3FileSystem, folder: str) -> set[str]:
    return {file.base_name for file in store.get_file_info(FileSelector(folder, allow_not_found=True))}


def _upload(store: S3FileSystem, file: Path, path: str) -> None:
    def attempt() -> bool:
        # The whole file is read first, since a stream that is left early would store a part of it.
        content = file.read_bytes()
        with store.open_output_stream(path, compression=None) as stream:
            stream.write(content)
        return True

    wait_for(f"the store to take {path}", attempt, 180)


def load_share(site: Site) -> None:
    """A node's part. Its partial results go last, so they show that its files are stored. It can be repeated."""
    began, share, data = time.monotonic(), site.nodes.index(site.me), site.dir / "share"
    shutil.rmtree(data, ignore_errors=True)
    write_share(Firstlight(site.binary(site.builds[0])), site.rows, site.seed, data, share, len(site.nodes))
    generated = time.monotonic()
    first = _store(site.stores[0])
    wait_for("the client to prepare the store", lambda: first.get_file_info(READY).is_file)
    store, files = _store(site.gateway), [*data.glob("scans/*"), *([] if share else data.glob("depots/*"))]
    with ThreadPoolExecutor(1) as thread:
        uploads = [thread.submit(_upload, store, file, f"{TABLES}/{file.relative_to(data)}") for file in files]
        answer_share(Workload.of(site.seed), data, data / "partials")
    for upload in uploads:
        upload.result()
    _upload(store, Path(shutil.make_archive(str(data / "all"), "tar", data / "partials")), f"{PARTIALS}/{site.me}")
    shutil.rmtree(data)
    print(f"made {generated - began:.0f} s, all {time.monotonic() - began:.0f} s")


def _prepare_store(site: Site) -> None:
    """Gives every server as many volumes. SeaweedFS would place them at random, and some would fill twice as fast."""
    store, servers = _store(site.gateway), [f"{host}:{s3.VOLUME_PORT}" for host in site.stores]
    wait_for("the store's bucket", lambda: store.get_file_info(s3.BUCKET).type == FileType.Directory)
    if store.get_file_info(READY).is_file:
        return

    def have_all_joined() -> bool:
        topology = site.store_master.text("GET", "/dir/status")
        return all(f'"{server}"' in topology for server in servers)

    wait_for("the store's servers", have_all_joined)
    for server in servers:
        site.store_master.text("GET", f"/vol/grow?collection={s3.BUCKET}&count={VOLUMES_PER_STORE}&dataNode={server}")
    store.open_output_stream(READY).close()


def gather_partials(site: Site) -> None:
    """The client's part."""
    _prepare_store(site)
    store, missing, folder = _store(site.gateway), set(site.nodes), site.dir / "gathered"
    folder.mkdir(exist_ok=True)

    def fetch(node: str) -> None:
        with store.open_input_file(f"{PARTIALS}/{node}") as file:
            (folder / f"{node}.tar").write_bytes(file.read())
        shutil.unpack_archive(folder / f"{node}.tar", folder / node)
        (folder / f"{node}.tar").unlink()
        missing.remove(node)

    def fetch_new() -> int:
        with ThreadPoolExecutor(16) as threads:
            list(threads.map(fetch, missing & _names(store, PARTIALS)))
        return len(site.nodes) - len(missing)

    wait_for_nearly_all("the nodes' shares", fetch_new, len(site.nodes), LOADING_S, STRAGGLERS_S)
    if missing:
        sys.exit(f"No share came from {' '.join(sorted(missing))}. Repeat this step there, and here.")
    join_partials(folder, site.dir / "partials" / "all")
    counts = {host: len(_names(_store(host), f"{TABLES}/scans")) for host in site.stores}
    if len(set(counts.values())) > 1:
        sys.exit(f"The store's machines list different numbers of files. Restart those with too few: {counts}")
    print(f"The table has {counts[site.gateway]} files.")
