//! *Loose* blocks: those whose bounds do not show which strata of time their rows are in, as if one row is late or misdated.
//!
//! Probes apportion a block as if its rows were spread evenly between its bounds. They may step over a stratum, or give a
//! sliver to the one that has nearly all the rows.
//!
//! Invariant: an unread loose block may lie wholly in any stratum that its bounds reach.

use firstlight_compute::Result;
use firstlight_model::BlockId;

use super::block_statistics::{ExpressionBounds, ZonePieces};
use super::strata::Strata;

/// The least and the greatest of some times.
type Span = [i64; 2];

const NEVER: Span = [i64::MAX, i64::MIN];

/// A block is *stretched* if it lasts this many times as long as the median one, and as many others start within it.
const STRETCH: usize = 64;

/// The loose blocks of a scan.
#[derive(Default)]
pub(super) struct LooseBlocks {
    /// In the table's order, each with its bounds and its weight.
    blocks: Vec<(BlockId, Span, u64)>,
    /// The times at which probes found each stratum. That of the rows with no time has [`NEVER`].
    spans: Vec<Span>,
}

impl LooseBlocks {
    /// `strata` must be by time, and made of these `expressions` and `pieces`.
    pub(super) fn new(strata: &Strata, expressions: &[ExpressionBounds], pieces: &ZonePieces) -> Result<LooseBlocks> {
        let mut columns = Vec::from_iter(strata.expressions.iter().map(|&place| &expressions[place]));
        columns.dedup_by(|one, other| one.has_column_of(other));
        let by_column = columns.iter().map(|column| LooseBlocks::by(column, strata, pieces));
        let mut by_column = Vec::from_iter(by_column.collect::<Result<Vec<_>>>()?.into_iter().zip(columns));
        // Of a partition's date and a timestamp, only the finer one tells the hours apart.
        by_column.sort_by_key(|((starts, _), _)| *starts);
        let Some(((_, mut loose), finest)) = by_column.pop() else { return Ok(LooseBlocks::default()) };
        // A block that is loose in another column may be in any stratum that it reaches in the finest.
        let time = finest.times()?;
        let others = by_column.into_iter().flat_map(|((_, other), _)| other.blocks);
        loose.blocks.extend(others.map(|(block, _, weight)| (block, [time(block, 0.0), time(block, 1.0)], weight)));
        loose.blocks.sort_by_key(|it| it.0);
        loose.blocks.dedup_by_key(|it| it.0);
        Ok(loose)
    }

    /// The blocks that are loose in one `column`, after the number of different times at which strata start in it.
    fn by(column: &ExpressionBounds, strata: &Strata, pieces: &ZonePieces) -> Result<(usize, LooseBlocks)> {
        let (time, count) = (column.times()?, strata.block_totals().len());
        let (mut spans, mut has_whole_block) = (vec![NEVER; count], vec![false; count]);
        for &block in &pieces.first_blocks {
            for (stratum, [first, last]) in strata.probed_in(block) {
                let [start, end] = spans[stratum];
                spans[stratum] = [start.min(time(block, first)), end.max(time(block, last))];
                has_whole_block[stratum] |= last - first == 1.0;
            }
        }
        let mut by_start = Vec::from_iter((0..count).filter(|&stratum| spans[stratum] != NEVER));
        by_start.sort_unstable_by_key(|&stratum| spans[stratum][0]);

        let bounds = |block| [time(block, 0.0), time(block, 1.0)];
        let is_stretched = stretch_test(pieces.first_blocks.iter().map(|&block| bounds(block)));
        let mut blocks = Vec::new();
        for (&block, &(length, weight)) in pieces.first_blocks.iter().zip(&pieces.sizes) {
            let [low, high] = bounds(block);
            let later = &by_start[by_start.partition_point(|&stratum| spans[stratum][0] <= low)..];
            // A block that only spans a quiet night encloses no stratum that other blocks fill.
            let is_misjudged = |&stratum: &usize| {
                has_whole_block[stratum] && spans[stratum][1] < high
                    || strata.probed_in(block).all(|(found, _)| found != stratum)
            };
            let encloses_one = later.iter().take_while(|&&stratum| spans[stratum][0] < high).any(is_misjudged);
            // With a single boundary, as in `t > x`, there is no stratum to enclose.
            let is_split = strata.probed_in(block).all(|(_, [first, last])| last - first < 1.0);
            if encloses_one || is_split && is_stretched([low, high]) {
                let of_each = weight.div_ceil(length.into());
                blocks.extend((block..block + length).map(|block| (block, [low, high], of_each)));
            }
        }
        by_start.dedup_by_key(|stratum| spans[*stratum][0]);
        Ok((by_start.len(), LooseBlocks { blocks, spans }))
    }

    pub(super) fn contains(&self, block: BlockId) -> bool {
        self.blocks.binary_search_by_key(&block, |it| it.0).is_ok()
    }

    /// The weight of those that are not among the `read` ones: in all, and within reach of each stratum.
    pub(super) fn unread_weights(&self, mut read: Vec<BlockId>) -> (u64, Vec<u64>) {
        read.sort_unstable();
        let unread = Vec::from_iter(self.blocks.iter().filter(|it| read.binary_search(&it.0).is_err()));
        // For each end of the bounds: its values in order, with the running total of the weights.
        let [lows, highs] = [0, 1].map(|end| {
            let mut totals = Vec::from_iter(unread.iter().map(|(_, bounds, weight)| (bounds[end], *weight)));
            totals.sort_unstable();
            (1..totals.len()).for_each(|place| totals[place].1 += totals[place - 1].1);
            totals
        });
        let total = |blocks: &[(i64, u64)]| blocks.last().map_or(0, |&(_, total)| total);
        let within_reach = |&[start, end]: &Span| {
            let started = total(&lows[..lows.partition_point(|&(low, _)| low <= end)]);
            started.saturating_sub(total(&highs[..highs.partition_point(|&(high, _)| high < start)]))
        };
        (total(&lows), self.spans.iter().map(within_reach).collect())
    }
}

/// A function that says whether a block is [stretched](STRETCH), given the bounds of `all` the blocks. There must be some.
fn stretch_test(all: impl Iterator<Item = Span>) -> impl Fn(Span) -> bool {
    let (mut starts, mut durations): (Vec<_>, Vec<_>) = all.map(|[low, high]| (low, high.saturating_sub(low))).unzip();
    starts.sort_unstable();
    let median = *durations.select_nth_unstable(starts.len() / 2).1;
    move |[low, high]| {
        high.saturating_sub(low) / STRETCH as i64 > median
            && starts.get(starts.partition_point(|&start| start <= low) + STRETCH).is_some_and(|&start| start < high)
    }
}
