//! Names for the rows that a table reads from a block, for those who keep what they have computed from them.
//!
//! Invariant: if two blocks have the same [`Table::reading_name`] and [`Table::rows_name`], they give the same rows, in
//! whichever tables and versions they are. The structs are taken apart in full, so that a new field cannot be forgotten.

use firstlight_model::BlockId;

use super::caches::digest;
use super::dialect::Dialect;
use super::files::Folder;
use super::index::{Index, Layout, RefreshInfo};
use super::{Format, Table};

impl Table {
    /// A digest of how the table reads any file. It stays the same while files come and go. `None` if a copy is read instead.
    pub fn reading_name(&self) -> Option<u128> {
        let Index { layout, schema } = &*self.index;
        // The files and their dialects are in the names of the blocks.
        let Layout {
            definition,
            format,
            folder,
            refresh_info,
            is_outdated,
            predates_csv_options,
            files: _,
            dialects: _,
        } = layout;
        let Folder { path, is_managed, log_schema, file_list } = folder;
        let RefreshInfo {
            reading_rules,
            mixed_zones,
            // Whether a block is lost is asked each time. The others decide which blocks are read, or what is refused.
            lost_files: _,
            schema_ids: _,
            numbering: _,
            compactions: _,
            statistics_rules: _,
            unordered_text: _,
        } = refresh_info;
        let mixes_zones =
            Vec::from_iter(schema.fields().iter().map(|field| mixed_zones.iter().any(|it| it.is_of(field.name()))));
        let options = (format!("{definition:?} {format:?}"), reading_rules, is_outdated, predates_csv_options);
        let place = (path.as_os_str(), is_managed, log_schema, file_list.is_some());
        self.copy.is_none().then(|| digest((options, place, schema, mixes_zones)))
    }

    /// A digest of a block's file and range, and of what is known of how that one file is written.
    pub fn rows_name(&self, block: BlockId) -> u128 {
        let layout = &self.index.layout;
        let dialect = matches!(self.format(), Format::Csv | Format::JsonLines).then(|| {
            let Dialect { csv, header_bytes, columns, style, footer, assumptions: _ } =
                layout.dialects.of(layout.block(block).file);
            (csv, header_bytes, columns, style, footer)
        });
        digest((self.block_name(block), layout.file_of(block), dialect))
    }

    /// Whether a block's file is as it was listed, as far as a read of cached columns would look: an object store is not asked.
    pub fn is_intact(&self, block: BlockId) -> bool {
        let Layout { folder, .. } = &self.index.layout;
        let file = self.index.layout.file_of(block);
        self.refuse_lost(block..block + 1).is_ok()
            && (!folder.path_of(file).is_absolute() || folder.unopened(file).is_some())
    }
}
