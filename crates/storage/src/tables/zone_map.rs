//! A table's statistics as queries see them: a few thousand [zones](Zones), and single blocks only on request.

use std::ops::Range;

use arrow::array::{Array, UInt64Array};
use firstlight_model::{BlockId, Memo, Zones};

use super::index::{Index, Part};
use super::{ColumnStatistics, Format, Table};

/// Up to this many blocks, each is a zone. A query's passes over so many take a few milliseconds.
const BLOCK_ZONES_MAX: u32 = 1 << 17;

/// About what one column's decoded statistics take for each zone, and even if there is none.
const ENTRY_BYTES: usize = 32;
const COLUMN_OVERHEAD_BYTES: usize = 2 << 10;

pub(super) struct ZoneMap {
    zones: Zones,
    rows: UInt64Array,
    /// Each is decoded when a query first needs it.
    columns: Vec<Memo<ColumnStatistics>>,
}

impl ZoneMap {
    pub(super) fn new(Index { layout, schema }: &Index) -> ZoneMap {
        let blocks = layout.files.block_count();
        let page_ends =
            layout.files.parts_with(0..blocks).flat_map(|(part, _, first)| part.pages().map(move |it| first + it.end));
        let zones = if blocks <= BLOCK_ZONES_MAX { Zones::default() } else { Zones::ending_at(page_ends) };
        let rows = |zone| (layout.format == Format::Parquet).then(|| layout.files.weight_of(zones.blocks(zone)));
        ZoneMap {
            rows: (0..zones.of(blocks)).map(rows).collect(),
            zones,
            columns: vec![Memo::default(); schema.fields().len()],
        }
    }

    pub(super) fn memory_bytes(&self) -> usize {
        self.columns.len() * (COLUMN_OVERHEAD_BYTES + self.rows.len() * ENTRY_BYTES)
    }
}

impl Table {
    /// Which blocks each entry of [`Table::zone_statistics`] stands for.
    pub fn zones(&self) -> &Zones {
        &self.zone_map.zones
    }

    /// The rows in each zone; null for text.
    pub fn zone_rows(&self) -> &UInt64Array {
        &self.zone_map.rows
    }

    /// A column's statistics, with an entry for each zone.
    pub fn zone_statistics(&self, column: usize) -> &ColumnStatistics {
        self.zone_map.columns[column].get_or_make(|| {
            self.gather(column, 0..self.block_count(), |part, blocks, _| self.zones_of_part(column, part, blocks))
        })
    }

    /// The rows in each of these blocks; null for text.
    pub fn block_rows(&self, blocks: Range<BlockId>) -> UInt64Array {
        let pieces =
            Vec::from_iter(self.index.layout.files.parts_with(blocks).map(|(part, own, _)| part.block_rows(own)));
        pieces.iter().flatten().collect()
    }

    /// A column's statistics, with an entry for each of these blocks. In a large table, each call decodes them again.
    pub fn block_statistics(&self, column: usize, blocks: Range<BlockId>) -> ColumnStatistics {
        if self.zones().is_per_block() {
            return self.zone_statistics(column).slice(blocks.start as usize, blocks.len());
        }
        self.gather(column, blocks, |part, own, _| part.block_statistics(self.schema().field(column), own))
    }

    /// Whether the statistics prove that a column has no value.
    pub(super) fn is_all_null(&self, column: usize) -> bool {
        self.zone_rows().null_count() == 0 && self.zone_statistics(column).null_counts == *self.zone_rows()
    }

    /// The entries of [`Table::zone_statistics`] for one part, which has these `blocks`.
    pub(super) fn zones_of_part(&self, column: usize, part: &Part, blocks: Range<BlockId>) -> ColumnStatistics {
        let field = self.schema().field(column);
        if self.zones().is_per_block() { part.block_statistics(field, blocks) } else { part.page_statistics(field) }
    }

    /// Concatenates what `of_part` gives for each part that has any of `blocks`: from those blocks in the part's own
    /// numbers, and the id of its first.
    pub(super) fn gather(
        &self,
        column: usize,
        blocks: Range<BlockId>,
        of_part: impl Fn(&Part, Range<BlockId>, BlockId) -> ColumnStatistics,
    ) -> ColumnStatistics {
        let pieces = self.index.layout.files.parts_with(blocks).map(|(part, own, first)| of_part(part, own, first));
        let (pieces, data_type) = (Vec::from_iter(pieces), self.schema().field(column).data_type());
        // Bounds that are too long for one array prune nothing.
        ColumnStatistics::concat(data_type, &pieces)
            .unwrap_or_else(|_| ColumnStatistics::unknown(data_type, pieces.iter().map(|piece| piece.min.len()).sum()))
    }
}
