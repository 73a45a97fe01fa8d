//! Runs a window operator over one partition of an input that was shuffled by its `PARTITION BY`.
//!
//! | Its functions | Its rows |
//! | --- | --- |
//! | have kernels, and can be streamed | are sorted in memory, a few buckets at a time. A bucket with a hot key is streamed. |
//! | can only be streamed | go through an external sort |
//! | need a whole `PARTITION BY` group at once | are held, however large that group is |

use std::sync::Arc;

use datafusion::logical_expr::LogicalPlan;
use firstlight_compute::HashRange;
use firstlight_model::Input;

use super::context::StageContext;
use super::hash_windows::{HashWindow, HashWindows, WINDOW_BYTES};
use crate::error::Result;
use crate::operators::{Morsel, Order, RowBatch, StreamedWindow, WindowKernels, local, rows_of};

/// Kernels take about this much at a time, which a processor's cache holds.
const KERNEL_BYTES: usize = 256 << 10;

pub(super) fn open<'a>(
    input: Input,
    node: LogicalPlan,
    context: &StageContext,
) -> Result<Box<dyn Iterator<Item = Result<Morsel<'a>>> + Send + 'a>> {
    let Some(first) = context.read(input)?.next().transpose()? else { return Ok(Box::new(std::iter::empty())) };
    let (kernels, streamed) = (WindowKernels::of(&node), StreamedWindow::new(&node, &rows_of(&first))?.map(Arc::new));
    // Rows arrive in any order, so peers are ordered by the plan's keys, or else by all their columns.
    let ties = Order::of_peers(&node)?.map_or_else(|| Order::canonical(&[], node.inputs()[0].schema()), Ok)?;
    let (source, run_store, pause) =
        (context.input(input)?, context.task.run_store.clone(), context.task.pause.clone());
    let stream = {
        let ties = ties.clone();
        move |streamed: Arc<StreamedWindow>, hashes: HashRange| -> Result<Morsel<'a>> {
            let mut sorter = streamed.sorter(ties.clone(), &run_store);
            source.read(hashes).try_for_each(|page| sorter.push(rows_of(&page?)))?;
            sorter.finish(&*pause)?;
            Ok(Box::new(move |sink| streamed.run(sorter, sink)))
        }
    };
    let has_kernels = kernels.is_some();
    let in_memory = move |rows: RowBatch| -> Result<Morsel<'a>> {
        let rows = match &kernels {
            Some(kernels) => kernels.run(&rows, Some(&ties))?,
            None => local::apply(&node, vec![ties.first(&rows, usize::MAX)?])?,
        };
        Ok(Box::new(|sink| sink(rows)))
    };

    let (buckets, own_hashes) = (context.buckets, context.hash_range());
    let mut windows = HashWindows::new(input, context, move |hash| buckets.around(hash, own_hashes).end)?;
    Ok(match streamed {
        None => Box::new(windows.map(move |window| in_memory(window?.rows))),
        Some(streamed) if !has_kernels => Box::new(std::iter::once(stream(streamed, own_hashes))),
        Some(streamed) => {
            let most_bytes = context.size_limits.bytes_held(WINDOW_BYTES);
            let windows = std::iter::from_fn(move || windows.fill(KERNEL_BYTES, most_bytes).transpose());
            Box::new(windows.map(move |window| match window? {
                HashWindow { rows: Some(rows), .. } => in_memory(rows),
                HashWindow { first, last, .. } => {
                    stream(streamed.clone(), HashRange { start: first.into(), end: u64::from(last) + 1 })
                }
            }))
        }
    })
}
