"""A cluster whose S3 can be made to stall, with no request lost or refused."""

import socket
import threading
from contextlib import contextmanager, suppress
from pathlib import Path

from support import s3
from support.binary import Firstlight
from support.cluster import running_cluster
from support.slow_jobs import SMALL


class Valve:
    """A TCP proxy that passes nothing while it is shut, and loses nothing."""

    def __init__(self, port: int):
        self.listener, self.is_open = socket.create_server(("127.0.0.1", 0)), threading.Event()
        self.url = f"http://127.0.0.1:{self.listener.getsockname()[1]}"
        self.is_open.set()
        threading.Thread(target=self._accept, args=[port], daemon=True).start()

    def _accept(self, port: int) -> None:
        with suppress(OSError):
            while True:
                near, far = self.listener.accept()[0], socket.create_connection(("127.0.0.1", port))
                for pair in ((near, far), (far, near)):
                    threading.Thread(target=self._pump, args=pair, daemon=True).start()

    def _pump(self, source: socket.socket, sink: socket.socket) -> None:
        with suppress(OSError):
            while data := source.recv(1 << 16):
                self.is_open.wait()
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)

    @contextmanager
    def shut(self):
        self.is_open.clear()
        try:
            yield
        finally:
            self.is_open.set()


@contextmanager
def cluster_behind_valve(folder: Path):
    with s3.running_s3(folder / "s3") as server:
        valve = Valve(server.port)
        firstlight = Firstlight().with_variables(**s3.variables(valve.url))
        places = {"shared_store": "s3://data/store", "allow_output": "s3://data/outputs"}
        with valve.listener, running_cluster(firstlight, folder, nodes=2, **places, **SMALL) as cluster:
            yield cluster, server, valve
