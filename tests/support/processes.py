"""Watches processes that are not our children, such as the nodes that `cluster up` leaves running. Linux only."""

import fcntl
import os
import random
import resource
import signal
import socket
import time
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from itertools import cycle, islice
from pathlib import Path

TIMEOUT_S = 120

# Below the range from which `cluster up` draws, and the kernel's ephemeral one. Ray draws from all above those.
# A node may be given one too, so those that browsers refuse are left out.
REFUSED_BY_BROWSERS = {3659, 4045, 4190, 5060, 5061, 6000, 6566, *range(6665, 6670), 6679, 6697}
SERVER_PORTS = [port for port in range(2_400, 7_000) if port not in REFUSED_BY_BROWSERS]
# A process keeps only its latest ports, so that there are enough for a hundred workers.
RESERVED_PORTS = 40


def wait_until(condition: Callable[[], object], what: str):
    """Polls for a condition that sends no event. The timeout only turns a hang into a failure message."""
    deadline = time.monotonic() + TIMEOUT_S
    while not (result := condition()):
        assert time.monotonic() < deadline, f"gave up waiting until {what}"
        time.sleep(0.02)
    return result


_next_ports = islice(cycle(SERVER_PORTS), random.SystemRandom().randrange(len(SERVER_PORTS)), None)
_reservations: deque[socket.socket] = deque()


def reserve_port(port: int) -> socket.socket:
    """Tells other tests, of any run, to leave a port alone until this socket is closed. Fails if one of them has."""
    with ExitStack() as stack:
        reservation = stack.enter_context(socket.socket(socket.AF_UNIX))
        reservation.bind(f"\0firstlight-tests-port-{port}")
        stack.pop_all()
    return reservation


def free_ports(count: int) -> list[int]:
    """Ports that no outgoing connection, node or other test takes before their servers bind them, or while they are
    down."""
    ports = []
    while len(ports) < count:
        port = next(_next_ports)
        with suppress(OSError):
            _reservations.append(reserve_port(port))
            socket.create_server(("127.0.0.1", port)).close()
            ports.append(port)
    while len(_reservations) > max(count, RESERVED_PORTS):
        _reservations.popleft().close()
    return ports


def raise_open_file_limit() -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


def last_cores(count: int) -> set[int]:
    return set(sorted(os.sched_getaffinity(0))[-count:])


@contextmanager
def pinned_to(cores: set[int]) -> Iterator[None]:
    """Processes that are started in the block keep to these cores for good."""
    before = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cores)
    try:
        yield
    finally:
        os.sched_setaffinity(0, before)


class Pid(int):
    """A process's id, which `is_running` and `kill` do not take for a later process or thread with the same id."""

    def __init__(self, number: int):
        self.started = _start_time(number)


def _start_time(pid: int) -> str | None:
    with suppress(OSError):
        return _stat(pid)[19]
    return None


def _is_stale(pid: int) -> bool:
    return isinstance(pid, Pid) and _start_time(pid) != pid.started


def is_running(pid: int) -> bool:
    """Whether any thread is alive. A process's first thread may be a zombie while the others still hold its sockets."""
    try:
        return not _is_stale(pid) and (_stat(pid)[0] != "Z" or len(os.listdir(f"/proc/{pid}/task")) > 1)
    except (FileNotFoundError, ProcessLookupError):
        return False


def is_stopped(pid: int) -> bool:
    return _stat(pid)[0] == "T"


def freeze(*pids: int) -> None:
    """Returns once every thread has stopped. On busy cores, they go on answering for a while after the signal."""
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    wait_until(lambda: all(set(_thread_states(pid)) <= set("TZX") for pid in pids), f"processes {pids} have stopped")


def _thread_states(pid: int) -> Iterator[str]:
    for thread in os.listdir(f"/proc/{pid}/task"):
        with suppress(FileNotFoundError, ProcessLookupError):
            yield _stat(int(thread))[0]


def send_signal(pid: int, number: int) -> None:
    """Signals a process that may have died long ago."""
    with suppress(ProcessLookupError):
        if not _is_stale(pid):
            os.kill(pid, number)


def kill(pid: int) -> None:
    pid = pid if isinstance(pid, Pid) else Pid(pid)
    send_signal(pid, signal.SIGKILL)
    wait_until(lambda: not is_running(pid), f"process {pid} is gone")


@contextmanager
def trap(folder: Path, change: int, pid: int, number: signal.Signals) -> Iterator[None]:
    """Has the kernel signal a process in the very instant of the next such change (a `fcntl.DN_*`) in a folder."""
    watched = os.open(folder, os.O_RDONLY)
    try:
        fcntl.fcntl(watched, fcntl.F_SETOWN, pid)
        fcntl.fcntl(watched, fcntl.F_SETSIG, number)
        fcntl.fcntl(watched, fcntl.F_NOTIFY, change)
        yield
    finally:
        os.close(watched)


def cpu_s(pid: int) -> float:
    user_ticks, system_ticks = _stat(pid)[11:13]
    return (int(user_ticks) + int(system_ticks)) / os.sysconf("SC_CLK_TCK")


def peak_memory_bytes(pid: int) -> int:
    """The most that was resident since the process started, or since `reset_peak_memory`."""
    return memory_bytes(pid, "VmHWM")


def memory_bytes(pid: int, kind: str) -> int:
    """A line of /proc/PID/status."""
    return int(Path(f"/proc/{pid}/status").read_text().split(f"{kind}:")[1].split()[0]) * 1024


def reset_peak_memory(pid: int) -> None:
    Path(f"/proc/{pid}/clear_refs").write_text("5")


def _stat(pid: int) -> list[str]:
    """The fields of /proc/PID/stat from the state on."""
    return Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
