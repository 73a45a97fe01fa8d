"""A real S3 server, SeaweedFS, with credentials. `scripts/install-s3` builds it.

Tests run one on loopback. For a replicated store, run this file on each of several machines:

    python3 tests/support/s3.py --me HOST --machines HOST,HOST,HOST --etcd HOST:PORT --dir DIR [--weed PATH]

Every machine then holds data and serves the bucket `data` on port 8333, the first three are masters, and the names are
in etcd. It prints the variables that a node needs. That use takes only Python's own library.
"""

import argparse
import json
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

WEED = Path(__file__).resolve().parents[2] / ".cache" / "weed"
BUCKET, KEY, SECRET = "data", "firstlight", "only-for-tests"
SERVICES = ("master", "volume", "filer", "s3")
MASTER_PORT, VOLUME_PORT, FILER_PORT, S3_PORT = 9333, 8380, 8888, 8333


def variables(endpoint: str) -> dict[str, str]:
    """What a node's environment needs, to reach the store at `endpoint`."""
    plain = {"AWS_ALLOW_HTTP": "true"} if endpoint.startswith("http:") else {}
    return {"AWS_ENDPOINT_URL": endpoint, "AWS_ACCESS_KEY_ID": KEY, "AWS_SECRET_ACCESS_KEY": SECRET} | plain


def start(weed: Path, folder: Path, host: str, options: dict) -> subprocess.Popen:
    folder.mkdir(parents=True, exist_ok=True)
    keys = [{"accessKey": KEY, "secretKey": SECRET}]
    identity = {"name": KEY, "credentials": keys, "actions": ["Admin", "Read", "List", "Write"]}
    (folder / "s3.json").write_text(json.dumps({"identities": [identity]}))
    usual = {"ip": host, "dir": folder, "filer": "true", "s3": "true", "s3.config": folder / "s3.json"}
    usual |= {"master.telemetry": "false", "s3.port.iceberg": 0, "s3.port.lance": 0}
    usual |= {"master.volumeSizeLimitMB": 4096, "volume.max": 256, "volume.minFreeSpace": "200MiB"}
    command = [weed, "server", *(f"-{name}={value}" for name, value in (usual | options).items())]
    with (folder / "log").open("ab") as log:
        return subprocess.Popen(command, cwd=folder, stdin=subprocess.DEVNULL, stdout=log, stderr=log)


@dataclass(frozen=True)
class S3:
    port: int
    tls_port: int
    authority: Path
    """The certificate by which `tls_port` is trusted."""
    url = f"s3://{BUCKET}"

    @property
    def variables(self) -> dict[str, str]:
        return variables(f"https://127.0.0.1:{self.tls_port}") | {"AWS_CA_BUNDLE": str(self.authority)}

    @property
    def files(self):
        from pyarrow.fs import S3FileSystem

        endpoint = {"scheme": "http", "endpoint_override": f"127.0.0.1:{self.port}", "region": "us-east-1"}
        return S3FileSystem(access_key=KEY, secret_key=SECRET, allow_bucket_creation=True, **endpoint)

    def write(self, path: str, content: bytes) -> None:
        with self.files.open_output_stream(f"{BUCKET}/{path}", compression=None) as stream:
            stream.write(content)

    def read(self, path: str) -> bytes:
        with self.files.open_input_file(f"{BUCKET}/{path}") as file:
            return file.read()

    def delete(self, path: str) -> None:
        self.files.delete_file(f"{BUCKET}/{path}")

    def list(self, folder: str) -> list[str]:
        """The paths of the files at any depth, from `folder` on."""
        from pyarrow.fs import FileSelector

        found = self.files.get_file_info(FileSelector(f"{BUCKET}/{folder}", allow_not_found=True, recursive=True))
        return sorted(file.path.removeprefix(f"{BUCKET}/{folder}/") for file in found if file.is_file)


@contextmanager
def running_s3(folder: Path) -> Iterator[S3]:
    from support.processes import free_ports, wait_until

    assert WEED.exists(), "there is no S3 server: run scripts/install-s3"
    names = [f"{service}.{port}" for service in SERVICES for port in ("port", "port.grpc")] + ["s3.port.https"]
    ports = dict(zip(names, free_ports(len(names)), strict=True))
    folder.mkdir(parents=True, exist_ok=True)
    key, certificate = folder / "key.pem", folder / "certificate.pem"
    sign = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:prime256v1 -nodes -subj /CN=store"
    sign += " -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:false"
    subprocess.run([*sign.split(), "-keyout", key, "-out", certificate], check=True, capture_output=True)
    server = start(
        WEED, folder, "127.0.0.1", ports | {"master.peers": "none", "s3.key.file": key, "s3.cert.file": certificate}
    )
    s3 = S3(ports["s3.port"], ports["s3.port.https"], certificate)

    def takes_writes() -> bool:
        assert server.poll() is None, f"the S3 server has exited:\n{(folder / 'log').read_text()[-4000:]}"
        try:
            s3.files.create_dir(BUCKET)
            s3.write("ready", bytes(1 << 16))
        except OSError:
            return False
        return True

    try:
        wait_until(takes_writes, "the S3 server takes writes")
        yield s3
    finally:
        server.kill()
        server.wait()


def serve_replicated() -> None:
    parser = argparse.ArgumentParser(
        description="Runs this machine's part of a replicated S3 store, until it is ended."
    )
    parser.add_argument("--me", required=True, help="this machine's name or address, as in --machines")
    parser.add_argument("--machines", required=True, type=lambda hosts: hosts.split(","))
    parser.add_argument("--etcd", required=True, help="HOST:PORT of etcd's members, with commas between")
    parser.add_argument("--dir", required=True, type=Path)
    parser.add_argument("--copies", type=int, default=2, help="how many machines hold each byte")
    parser.add_argument("--volumes", type=int, default=1, help="how many are written at once, for each machine")
    parser.add_argument("--one-master", action="store_true", help="only the first machine is a master")
    parser.add_argument("--bind", default="0.0.0.0", help="the address to listen on")
    parser.add_argument("--weed", type=Path, default=WEED)
    given = parser.parse_args()

    folder, masters = given.dir.resolve(), given.machines[: 1 if given.one_master or len(given.machines) < 3 else 3]
    folder.mkdir(parents=True, exist_ok=True)
    (folder / "filer.toml").write_text(f'[etcd]\nenabled = true\nservers = "{given.etcd}"\nkey_prefix = "s3."\n')
    # A volume that a power cut left read-only gets a sorted index, which is not synced and is believed even if empty.
    for sorted_index in folder.glob("*.sdx"):
        sorted_index.unlink()
    peers, copies = ",".join(f"{host}:{MASTER_PORT}" for host in masters), f"00{given.copies - 1}"
    options = {"master": str(given.me in masters).lower(), "master.peers": peers, "master.electionTimeout": "2s"}
    options |= {"master.defaultReplication": copies, "volume.port": VOLUME_PORT, "ip.bind": given.bind}
    server = start(given.weed.resolve(), folder, given.me, options)

    # Writes are synced, as a real store's are, and spread over enough volumes to reach every machine.
    volumes = given.volumes * len(given.machines)
    setup = f"fs.configure -locationPrefix=/buckets/ -fsync -volumeGrowthCount={volumes} -apply\n"
    setup += f"s3.bucket.create -name {BUCKET}\ns3.bucket.list\n"
    shell = [given.weed, "shell", f"-master={peers}", f"-filer={given.me}:{FILER_PORT}"]
    while given.me == masters[0] and server.poll() is None:
        if f"  {BUCKET}\t" in subprocess.run(shell, input=setup, capture_output=True, text=True).stdout:
            break
        time.sleep(1)
    print(
        "export", *(f"{name}={value}" for name, value in variables(f"http://{given.me}:{S3_PORT}").items()), flush=True
    )
    sys.exit(server.wait())


if __name__ == "__main__":
    serve_replicated()
