"""Where a table's files are and how to read them. Firstlight and the oracle are given the same description."""

from dataclasses import dataclass
from pathlib import Path

import pyarrow as pa

COMPRESSIONS = {".gz": "gzip", ".zst": "zstd"}


@dataclass(frozen=True)
class Table:
    path: Path
    schema: str | None = None
    skip_bad_records: bool = False
    former_files: tuple[str, ...] = ()
    """Paths below the folder that the table once had, and that its sample may therefore still name."""

    @property
    def folder(self) -> Path:
        """The folder that a receipt's paths are relative to."""
        return self.path if self.path.is_dir() else self.path.parent

    def files(self) -> list[Path]:
        """The data files. Names that begin with a dot or an underscore are other tools' markers, such as `_SUCCESS`."""
        if self.path.is_file():
            return [self.path]
        return sorted(file for file in self.path.rglob("*") if file.is_file() and file.name[0] not in "._")

    @property
    def format(self) -> str:
        """`parquet`, `csv` or `jsonl`."""
        file = self.files()[0]
        return Path(file.stem if file.suffix in COMPRESSIONS else file.name).suffix[1:]


Tables = dict[str, Table]


def table_flags(tables: Tables) -> list[str]:
    """What `firstlight sql` needs to run with no cluster."""
    return [word for name, table in tables.items() for word in ("--table", f"{name}={table.path}")]


def read_text(file: Path) -> bytes:
    """A text file's bytes, decompressed."""
    with pa.input_stream(file, compression=COMPRESSIONS.get(file.suffix)) as stream:
        return stream.read()
