"""An operator's steps on a small cluster."""

import base64
import subprocess
from pathlib import Path

from support.api import Api

LONG_AGO = 1_700_000_000


def upload(api: Api, name: str, content: bytes, file_name: str = "rows.csv") -> None:
    api.json("PUT", f"/v1/tables/{name}/file", {"file_name": file_name, "content": base64.b64encode(content).decode()})


def copy(source: Path, target: Path) -> None:
    subprocess.run(["cp", "-a", source, target], check=True)
