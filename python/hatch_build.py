"""Puts the `firstlight` command in the wheel.

It is built in the clone's own `target`, so a clone that has been built is not built again.
"""

import os
import shutil
import subprocess
import sysconfig
from pathlib import Path
from typing import Any

from hatchling.builders.hooks.plugin.interface import BuildHookInterface


class WithBinary(BuildHookInterface):
    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        platform = sysconfig.get_platform().replace("-", "_").replace(".", "_")
        build_data.update(pure_python=False, tag=f"py3-none-{platform}")
        build_data["shared_scripts"][str(build(Path(self.root).resolve().parent))] = "firstlight"


def build(clone: Path) -> Path:
    binary = clone / os.environ.get("CARGO_TARGET_DIR", "target") / "release" / "firstlight"
    rustups = Path(os.environ.get("CARGO_HOME", Path.home() / ".cargo"), "bin")
    if cargo := shutil.which("cargo", path=rustups) or shutil.which("cargo"):
        subprocess.run([cargo, "build", "--release", "--locked"], cwd=clone, check=True)
    elif not binary.exists():
        raise RuntimeError(f"the engine is written in Rust: run `make build` in {clone}, which installs that first")
    return binary
