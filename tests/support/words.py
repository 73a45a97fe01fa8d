"""Text to count, and what the tests of users' programs have in common."""

import gzip
import os
from collections import Counter
from pathlib import Path

import numpy as np
import pyarrow as pa

EXAMPLES = Path(__file__).resolve().parents[2] / "examples"
AWK = EXAMPLES / "word-count-awk"

#: The files of word count in awk, as words of a `mapreduce` command.
AWK_FILES = ["--file", AWK / "words.awk", "--file", AWK / "sum.awk"]


def write_text(folder: Path, lines: int = 100_000) -> Path:
    """Words with Zipf's frequencies: one file of many blocks, and small ones that are each odd in some way."""
    ranks = np.random.default_rng(1).zipf(1.3, (lines, 10)) % 5000
    text = [" ".join(f"w{rank}" for rank in line) for line in ranks]
    (folder / "more").mkdir(parents=True)
    (folder / "large").write_text("\n".join(text) + "\n")
    (folder / "more" / "a.txt.gz").write_bytes(gzip.compress("\n".join(text[:500]).encode()))
    (folder / "more" / "b.zst").write_bytes(pa.compress("\n".join(text[:300]).encode(), "zstd", asbytes=True))
    (folder / "more" / "c.csv").write_bytes('"é w1\r\n\r\n1 1.0 w2'.encode())
    (folder / "more" / "empty.txt").touch()
    (folder / "_hidden").write_text("unread")
    return folder


def text_of(folder: Path, block: dict) -> str:
    """The text of one block of a receipt."""
    stored = (folder / block["file"]).read_bytes()[block["start"] : block["end"]]
    codec = {".gz": "gzip", ".zst": "zstd"}.get(Path(block["file"]).suffix)
    return pa.input_stream(pa.py_buffer(stored), compression=codec).read().decode()


def texts(folder: Path) -> list[str]:
    files = [path for path in folder.rglob("[!_]*") if path.is_file()]
    return [text_of(folder, {"file": path, "start": 0, "end": None}) for path in files]


def texts_in_cut(folder: Path, started: dict, estimate: dict) -> list[str]:
    maps = zip(started["plan"]["maps"], estimate["receipt"]["cut"], strict=True)
    return [text_of(folder, block) for chunks, prefix in maps for chunk in chunks[:prefix] for block in chunk]


def word_counts(texts: list[str]) -> Counter:
    return Counter(word for text in texts for word in text.split())


def line_count(texts: list[str]) -> int:
    return sum(len(text.splitlines()) for text in texts)


def parts(output: Path) -> list[list[str]]:
    """The lines of each part of an output, which must hold nothing else, and have nothing left beside it."""
    *names, marker = sorted(os.listdir(output), key=lambda name: name == "_SUCCESS")
    assert (sorted(names), marker) == ([f"part-{number:05}" for number in range(len(names))], "_SUCCESS")
    assert os.listdir(output.parent) == [output.name]
    return [(output / name).read_text().splitlines() for name in sorted(names)]


def written_counts(output: Path) -> Counter:
    pairs = [line.split("\t") for part in parts(output) for line in part]
    assert len({word for word, _ in pairs}) == len(pairs), "a word was written twice"
    return Counter({word: int(count) for word, count in pairs})


def processes_in(folder: Path) -> list[int]:
    """The live processes whose working folder is below `folder`, as a node's programs' is below the node's."""

    def is_inside(pid: str) -> bool:
        try:
            return os.readlink(f"/proc/{pid}/cwd").startswith(f"{folder.resolve()}/")
        except OSError:
            return False

    return [int(pid) for pid in os.listdir("/proc") if pid.isdigit() and is_inside(pid)]
