//! A plan's receipt: which map reads each block, and which blocks were skipped, so that a client can check an answer's
//! receipt against the files.
//!
//! Invariant: the blocks that are listed for a scan, read or skipped, hold each row of its table once.

use std::ops::Range;
use std::sync::Arc;

use firstlight_model::api::{BlockReceipt, BranchReceipt, PlanReceipt};
use firstlight_model::{BlockId, Plan};
use firstlight_storage::tables::Table;

use crate::execution::sampled_scan::SampledScan;
use crate::language::Tables;

/// The receipt of a plan that samples a table. `tables` must hold that one, and those of the plan's branches.
pub fn plan_receipt(plan: &Plan, tables: &Tables) -> Option<PlanReceipt> {
    let mut scans = scanned_tables(plan, tables).into_iter();
    let (name, own_blocks) = scans.next()?;
    let sampled = &tables[name];
    let table = if plan.work.is_user_code() { Arc::new(sampled.without_extreme_level()) } else { sampled.clone() };
    let with_sample = SampledScan::of(&table, &plan.scan);
    let sample = with_sample.as_ref().map(|scan| &scan.sample);
    let blocks = 0..own_blocks.end + sample.map_or(0, |sample| sample.block_count());
    let (maps, skipped) = list_blocks(plan, blocks, |block| match &with_sample {
        Some(scan) => scan.receipts(block),
        None => whole_block(&table, block),
    });
    let branches = scans.zip(&plan.branches).map(|((name, blocks), branch)| {
        let (maps, skipped) = list_blocks(plan, blocks, |block| whole_block(&tables[name], block));
        BranchReceipt { table: name.clone(), skipped, maps, also_whole: branch.also_whole }
    });
    Some(PlanReceipt {
        table: name.clone(),
        sample: sample.map(|sample| sample.locations()).unwrap_or_default(),
        skipped,
        maps,
        branches: branches.collect(),
        whole_rows: Some(plan.whole_weight).filter(|&rows| rows > 0),
        also_whole: plan.sampled.as_ref().is_some_and(|table| plan.whole.contains(table)),
    })
}

/// The name of each table that the plan's scan reads, with the numbers that the table's own blocks have in that scan.
pub(crate) fn scanned_tables<'a>(plan: &'a Plan, tables: &Tables) -> Vec<(&'a String, Range<BlockId>)> {
    let names = plan.sampled.iter().map(|table| &table.name).chain(plan.branches.iter().map(|it| &it.table));
    let mut blocks = 0..0;
    let numbered = names.map(|name| {
        blocks = blocks.end..blocks.end + tables[name].block_count();
        (name, blocks.clone())
    });
    numbered.collect()
}

fn whole_block(table: &Table, block: BlockId) -> Vec<(BlockReceipt, bool)> {
    vec![(table.receipt(block), true)]
}

/// What each chunk of each map reads of these `blocks`, and what none does. `stretches` gives a block's rows, each
/// stretch with whether it is needed, by the block's place among `blocks`.
fn list_blocks(
    plan: &Plan,
    blocks: Range<BlockId>,
    stretches: impl Fn(BlockId) -> Vec<(BlockReceipt, bool)>,
) -> (Vec<Vec<Vec<BlockReceipt>>>, Vec<BlockReceipt>) {
    let mut is_read = vec![false; blocks.len()];
    let (mut maps, mut skipped) = (vec![Vec::new(); plan.scan.maps() as usize], Vec::new());
    for chunk in plan.scan.in_order() {
        let mut needed = Vec::new();
        if blocks.contains(&chunk.block) {
            let place = chunk.block - blocks.start;
            needed.extend(stretches(place).into_iter().filter_map(|(rows, is_needed)| is_needed.then_some(rows)));
            is_read[place as usize] = true;
        }
        maps[chunk.id.map as usize].push(needed);
    }
    for (place, is_read) in (0..).zip(is_read) {
        skipped.extend(stretches(place).into_iter().filter(|(_, is_needed)| !(is_read && *is_needed)).map(|it| it.0));
    }
    (maps, skipped)
}
