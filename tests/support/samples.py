"""The rows that each block of a plan stands for, when the plan starts with the table's kept sample.

A block of the sample stands for the rows that it names, and a block of the table for its rows less those. Only
addresses are read from the sample's files. Values always come from the table's own, so a bad copy cannot vouch for
itself.
"""

from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from support.compare import Result
from support.oracle import Block, Oracle, extent

NO_ROW = -1
GONE_FILE = -2
"""A sample may still hold rows of a file that has been removed from its table. They stand for nothing."""


class SampledPlan:
    """A plan whose blocks of the table are known to tile its files. The rest is sound if `problems` is empty."""

    def __init__(self, plan: dict, oracle: Oracle, covers_every_file: bool):
        self.oracle, self.name = oracle, plan["table"]
        self.table = oracle.tables[self.name]
        blocks = [block for chunks in plan["maps"] for chunk in chunks for block in chunk] + plan["skipped"]
        # Rows are numbered through the whole table, in the order in which the oracle reads them.
        own = sorted((it for it in blocks if "file" in it), key=lambda it: (self.table.folder / it["file"], extent(it)))
        self._ranges: dict[str, dict[int, range]] = defaultdict(dict)
        """By file and then by where a block starts in it, the numbers of the block's rows."""
        rows = 0
        for block in own:
            count = self._count_rows(block)
            self._ranges[block["file"]][extent(block)[0]] = range(rows, rows + count)
            rows += count
        self.rows = rows
        self._copied = [self._numbers_named_by(file) for file in plan["sample"]]
        named = np.concatenate(self._copied)
        self._copies = np.bincount(named[named >= 0], minlength=rows)
        # Unless the job claims to rest on rows alone, a file of which no row was copied is taken to be uncovered.
        spans = {file: [*it.values()] for file, it in self._ranges.items()}
        has_copies = {file: self._copies[it[0].start : it[-1].stop].any() for file, it in spans.items()}
        self._covered = {file for file in spans if covers_every_file or has_copies[file]}
        covered_rows = sum(len(it) for file in self._covered for it in spans[file]) or 1
        self._sampled_share = self._copies.sum() / covered_rows
        covered = [extent(block) for block in own if block["file"] in self._covered]
        self._bytes_per_row = sum(end - start for start, end in covered) / covered_rows
        self.problems = list(self._problems(plan["sample"], [block for block in blocks if "sample" in block]))

    def weight(self, blocks: list[Block]) -> float:
        """How much of the table the blocks stand for: in rows, or for text in bytes, which is only approximate."""
        if self.table.format == "parquet":
            return int(self._mask(blocks).sum())
        own_bytes = sum(
            (block["end"] - block["start"]) * (1 - self._sampled_share * (block["file"] in self._covered))
            for block in blocks
            if "file" in block
        )
        sampled_rows = int(self._mask([block for block in blocks if "sample" in block]).sum())
        return own_bytes + sampled_rows * self._bytes_per_row

    def run_over(self, sql: str, blocks: list[Block]) -> Result:
        """The query's result if the table held only the rows that these blocks stand for."""
        return self.oracle.run_over_rows(sql, self.name, pa.array(self._mask(blocks)))

    def _mask(self, blocks: list[Block]) -> np.ndarray:
        mask = np.zeros(len(self._copies), bool)
        for block in blocks:
            start, end = extent(block)
            if "sample" in block:
                numbers = self._copied[block["sample"]][start:end]
                mask[numbers[numbers >= 0]] = True
            else:
                rows = self._ranges[block["file"]][start]
                mask[rows.start : rows.stop] |= self._copies[rows.start : rows.stop] == 0
        return mask

    def _count_rows(self, block: Block) -> int:
        if "rows" in block:
            return block["rows"]
        return self.oracle.run_over(f"SELECT count(*) AS n FROM {self.name}", self.name, [block]).rows[0]["n"]

    def _numbers_named_by(self, sample_file: str) -> np.ndarray:
        """The number of the table's row that each row of the file names, or else `NO_ROW` or `GONE_FILE`.

        In text, `_row` is the offset of the row's block plus the row's place in that block, as it is in Parquet."""
        addresses = pq.read_table(sample_file, columns=["_file", "_row"])
        files, positions = addresses["_file"].combine_chunks().dictionary_encode(), addresses["_row"].to_numpy()
        numbers = np.full(len(addresses), NO_ROW)
        for code, file in enumerate(files.dictionary.to_pylist()):
            if ranges := self._ranges.get(file):
                starts, firsts, ends = np.array([(start, it.start, it.stop) for start, it in ranges.items()]).T
                places = np.flatnonzero((files.indices.to_numpy() == code) & (positions >= 0))
                blocks = np.searchsorted(starts, positions[places], side="right") - 1
                found = firsts[blocks] + positions[places] - starts[blocks]
                numbers[places] = np.where(found < ends[blocks], found, NO_ROW)
            elif file in self.table.former_files:
                numbers[files.indices.to_numpy() == code] = GONE_FILE
        return numbers

    def _problems(self, files: list[str], blocks: list[Block]) -> Iterator[str]:
        for place, (file, numbers) in enumerate(zip(files, self._copied, strict=True)):
            tiles = [(0, 0), *sorted(extent(it) for it in blocks if it["sample"] == place), (len(numbers),) * 2]
            if any(end != start for (_, end), (start, _) in pairwise(tiles)):
                yield f"the plan has a gap or an overlap in the sample's file {file}"
            if (numbers == NO_ROW).any():
                yield f"{file} names a row that is not in the table"
        if any(block["sample"] not in range(len(files)) for block in blocks):
            yield "the plan has a block of a sample's file that it does not list"
        if (self._copies > 1).any():
            yield "the sample holds a row twice"
