"""TLS for clients, between nodes and to etcd; and the settings file."""

import json
import socket
import ssl
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import replace
from http.client import HTTPException
from pathlib import Path

import pytest

from support import endless
from support.api import Api
from support.cluster import Cluster, running_cluster
from support.endless import next_estimate
from support.events import final, parse_event
from support.processes import free_ports, kill, wait_until

ROOT = Path(__file__).resolve().parents[2]
CAPTURED = {"capture_output": True, "text": True}
PASSWORD = "a password: of etcd's"


def test_clients_trust_the_authority_that_they_are_given_and_no_other(firstlight, tmp_path):
    firstlight.run("cluster", "certify", tmp_path / "other")
    with running_cluster(firstlight, tmp_path, nodes=1, threads=1, memory="1GiB", tls=True) as cluster:
        ours, other = cluster.folder / "secrets/ca.pem", tmp_path / "other/ca.pem"
        client = firstlight.with_variables(FIRSTLIGHT_TOKEN=cluster.api.token)
        client.run("sql", "SELECT 1", cluster=cluster.urls, ca=ours)
        firstlight.run("sql", "SELECT 1", cluster=cluster.folder)
        assert "--ca" in client.fail("jobs", cluster=cluster.urls)
        assert "certificate" in client.fail("jobs", cluster=cluster.urls, ca=other)
        with pytest.raises((OSError, HTTPException)):
            Api(cluster.urls.replace("https", "http"), cluster.api.token).text("GET", "/v1/jobs")

        for authority, outcome in [(ours, "there is no job"), (other, "CERTIFICATE_VERIFY_FAILED")]:
            script = f"import firstlight; firstlight.Cluster({cluster.urls!r}, ca={str(authority)!r}).log('none')"
            environment = client.environment() | {"PYTHONPATH": str(ROOT / "python")}
            assert outcome in subprocess.run([sys.executable, "-c", script], env=environment, **CAPTURED).stderr


def test_under_tls_a_job_and_its_client_outlive_their_node_which_then_rejoins(firstlight, tmp_path, endless_tables):
    with running_cluster(firstlight, tmp_path, nodes=3, threads=1, memory="1GiB", tls=True) as cluster:
        cluster.add_tables(endless_tables)
        exact = final(cluster.sql(endless.QUICK_SQL))["rows"]
        with cluster.firstlight.start("sql", endless.SQL, cluster=cluster.urls, format="jsonl") as client:
            events = map(parse_event, client.stdout)
            job = next_estimate(events)["job"]
            kill(cluster.nodes[0].pid)
            latest = next_estimate(cluster.nodes[1].api.watch(job))["seq"]
            while next_estimate(events)["seq"] <= latest:
                pass
            cluster.up()
            cluster.api.cancel(job)
            assert list(events)[-1]["type"] == "stopped"
        assert final(cluster.api.run(endless.QUICK_SQL))["rows"] == exact


def test_off_loopback_a_node_uses_tls_unless_it_is_told_not_to(firstlight, tmp_path):
    port, exchange_port = free_ports(2)
    settings = tmp_path / "node.toml"
    settings.write_text(f"""
        name = "from-the-file"
        dir = "{tmp_path}/node"
        cluster_dir = "{tmp_path}/shared"
        listen = "0.0.0.0:{port}"
        exchange-listen = "127.0.0.1:{exchange_port}"
        advertise = "127.0.0.1"
        threads = 1
    """)
    firstlight = firstlight.with_variables(FIRSTLIGHT_TOKEN="first")
    assert "--allow-plain-text" in firstlight.fail("node", config=settings)
    assert "https://" in firstlight.fail("node", config=settings, etcd="http://192.0.2.1:2379")
    on_loopback = {"config": settings, "listen": f"127.0.0.1:{port}"}
    assert "security.protocol" in firstlight.fail("node", kafka="192.0.2.1:9092", **on_loopback)

    with node(firstlight, port, config=settings, allow_plain_text=True, name="overridden"):
        assert "overridden" in urls_by_name(Api(f"http://127.0.0.1:{port}", "first"))

    firstlight.run("cluster", "certify", tmp_path / "secrets")
    trust = ssl.create_default_context(cafile=tmp_path / "secrets/ca.pem")
    trust.verify_flags |= ssl.VERIFY_X509_STRICT
    with node(firstlight, port, config=settings, secrets=tmp_path / "secrets"):
        api = Api(f"https://127.0.0.1:{port}", "first", trust=trust)
        assert urls_by_name(api)["from-the-file"] == api.url
        with pytest.raises(ssl.SSLError, match="CERTIFICATE_REQUIRED"):
            trust.wrap_socket(socket.create_connection(("127.0.0.1", exchange_port)), server_hostname="127.0.0.1").recv(
                1
            )


def urls_by_name(api: Api) -> dict[str, str]:
    """Nodes that have ended may still hold their leases."""
    return {member["id"]: member["url"] for member in api.json("GET", "/v1/nodes")}


@contextmanager
def node(firstlight, port: int, /, **options) -> Iterator[None]:
    def listens() -> bool:
        assert process.poll() is None, process.stderr.read()
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", port)) == 0

    with firstlight.start("node", **options) as process:
        try:
            wait_until(listens, "the node listens")
            yield
        finally:
            process.terminate()


def test_a_mistake_in_the_settings_file_is_named(firstlight, tmp_path):
    for text, complaint in [
        ("memroy = 1", "memroy"),
        ('tls = "yes"', "true or false"),
        ("\npassword = s3cret", "line 2"),
    ]:
        (tmp_path / "node.toml").write_text(text)
        error = firstlight.fail("node", config=tmp_path / "node.toml")
        assert complaint in error
        assert "s3cret" not in error


def test_the_reference_to_the_settings_is_current(firstlight):
    advice = "run: firstlight settings > docs/settings.md"
    assert (ROOT / "docs/settings.md").read_text() == firstlight.run("settings"), advice


class GuardedEtcd:
    """One member that wants TLS, a client's certificate and a password, and lets our user touch only `firstlight/`."""

    def __init__(self, firstlight, folder: Path):
        self.folder, (self.url, self.peer_url) = folder, (f"https://127.0.0.1:{port}" for port in free_ports(2))
        firstlight.run("cluster", "certify", folder)
        # etcd's HTTP gateway refuses a client's certificate that has a common name.
        request = "openssl req -x509 -newkey rsa:2048 -noenc -subj /O=tests -CA ca.pem -CAkey ca.key -out its.pem"
        request += " -keyout its.key -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE"
        subprocess.run(request.split(), cwd=folder, check=True, **CAPTURED)
        self.trust = ssl.create_default_context(cafile=folder / "ca.pem")
        self.trust.load_cert_chain(folder / "its.pem", folder / "its.key")
        self.api = Api(self.url, None, trust=self.trust)

    @contextmanager
    def running(self) -> Iterator[None]:
        command = ["etcd", "--listen-client-urls", self.url, "--advertise-client-urls", self.url, "--bcrypt-cost=4"]
        command += ["--listen-peer-urls", self.peer_url.replace("https", "http"), "--client-cert-auth"]
        command += ["--cert-file=its.pem", "--key-file=its.key", "--trusted-ca-file=ca.pem"]
        with (self.folder / "log").open("ab") as log, subprocess.Popen(command, cwd=self.folder, stderr=log) as process:
            try:
                wait_until(self._answers, "etcd answers")
                yield
            finally:
                process.kill()

    def turn_on_authentication(self) -> None:
        ours = {"permType": "READWRITE", "key": "Zmlyc3RsaWdodC8=", "range_end": "Zmlyc3RsaWdodDA="}
        for name in ("root", "firstlight"):
            self.api.json("POST", "/v3/auth/user/add", {"name": name, "password": PASSWORD})
            self.api.json("POST", "/v3/auth/role/add", {"name": name})
            self.api.json("POST", "/v3/auth/user/grant", {"user": name, "role": name})
        self.api.json("POST", "/v3/auth/role/grant", {"name": "firstlight", "perm": ours})
        self.api.json("POST", "/v3/auth/enable", {})

    def _answers(self) -> bool:
        try:
            return "etcdserver" in self.api.json("GET", "/version")
        except OSError:
            return False


def test_an_etcd_with_tls_and_passwords_is_used_even_after_it_forgets_our_login(firstlight, tmp_path, endless_tables):
    etcd = GuardedEtcd(firstlight, tmp_path / "etcd")
    cluster = Cluster(firstlight, tmp_path / "cluster", nodes=2, threads=1, memory="1GiB", etcd=etcd.url)
    secrets = cluster.folder / "secrets"
    secrets.mkdir(parents=True)
    (secrets / "etcd-ca.pem").write_text((etcd.folder / "ca.pem").read_text())
    (secrets / "etcd-client.pem").write_text("".join((etcd.folder / it).read_text() for it in ("its.pem", "its.key")))
    up = ("cluster", "up", "--nodes=1", "--dir", cluster.folder)
    try:
        with etcd.running():
            etcd.turn_on_authentication()
            assert "etcd-login" in firstlight.fail(*up, etcd=etcd.url)
            assert "s3cret" not in firstlight.fail(*up, etcd=etcd.url.replace("//", "//firstlight:s3cret@"))
            (secrets / "etcd-login").write_text("firstlight:s3cret\n")
            error = firstlight.fail(*up, etcd=etcd.url)
            assert "authentication failed" in error
            assert "s3cret" not in error

            (secrets / "etcd-login").write_text(f"firstlight:{PASSWORD}\n")
            cluster.up()
            cluster.add_tables(endless_tables)
            made = json.loads(cluster.api.text("POST", "/v1/tokens", {"user": "ana", "role": "analyst"}))
            ana = replace(cluster.nodes[1].api, token=made["token"])
            before = final(ana.run(endless.QUICK_SQL))["rows"]
        with etcd.running():
            assert final(cluster.sql(endless.QUICK_SQL))["rows"] == before
            # This shows that the watches, too, have logged in again.
            cluster.run("token", "revoke", made["id"])
            as_ana = cluster.firstlight.with_variables(FIRSTLIGHT_TOKEN=ana.token)
            wait_until(lambda: "revoked" in as_ana.attempt("jobs", cluster=ana.url).stderr, "the other node knows")
        assert not [log for log in cluster.folder.glob("logs/*") if PASSWORD in log.read_text()]
    finally:
        firstlight.attempt("cluster", "down", dir=cluster.folder)
