"""Puts the `firstlight` command in the wheel.

It is built in the clone's own `target`, so a clone that has been built is not built again. `FIRSTLIGHT_BINARY` names
one to take instead.
"""

import os
import shutil
import subprocess
import sysconfig
import tomllib
from pathlib import Path
from typing import Any

from hatchling.builders.hooks.plugin.interface import BuildHookInterface
from hatchling.metadata.plugin.interface import MetadataHookInterface


class LikeTheClient(MetadataHookInterface):
    def update(self, metadata: dict[str, Any]) -> None:
        with (Path(self.root).resolve().parent / "pyproject.toml").open("rb") as client:
            metadata.update(tomllib.load(client)["project"])


class WithBinary(BuildHookInterface):
    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        platform = sysconfig.get_platform().replace("-", "_").replace(".", "_")
        build_data.update(pure_python=False, tag=f"py3-none-{platform}")
        binary = os.environ.get("FIRSTLIGHT_BINARY") or build(Path(self.root).resolve().parent)
        build_data["shared_scripts"][str(binary)] = "firstlight"


def build(clone: Path) -> Path:
    binary = clone / os.environ.get("CARGO_TARGET_DIR", "target") / "release" / "firstlight"
    rustups = Path(os.environ.get("CARGO_HOME", Path.home() / ".cargo"), "bin")
    if cargo := shutil.which("cargo", path=rustups) or shutil.which("cargo"):
        subprocess.run([cargo, "build", "--release", "--locked"], cwd=clone, check=True)
    elif not binary.exists():
        raise RuntimeError(f"the engine is written in Rust: run `make build` in {clone}, which installs that first")
    return binary
