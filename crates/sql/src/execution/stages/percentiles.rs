//! Computes exact percentiles of more values than fit in memory.
//!
//! Invariant: no group is held in memory. Its values are sorted externally and read twice: once to count them, and once
//! to pick those at the wanted positions.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, UInt32Array};
use arrow::compute::SortColumn;
use arrow::datatypes::Int64Type;
use arrow::row::{self, RowConverter};

use super::context::StageContext;
use crate::error::Result;
use crate::operators::sorter::{Keys, SortedBatches, Sorter, encode};
use crate::operators::{Order, RowBatch, Sink, rows_of};
use crate::physical::PercentileSelection;

impl PercentileSelection {
    /// Sorts this partition's input by its keys and then its value.
    pub(super) fn sort(&self, context: &StageContext) -> Result<Sorter> {
        let order = Order::canonical(&[], &self.schema)?;
        let mut sorter = Sorter::new(Arc::new(move |rows| order.keys(rows)), &context.task.run_store);
        context.read(self.input)?.try_for_each(|page| sorter.push(rows_of(&page?)))?;
        sorter.finish(&*context.task.pause)?;
        Ok(sorter)
    }

    /// Sends `sink` each group's percentiles.
    pub(super) fn pick(&self, sorted: &Sorter, sink: Sink<'_>) -> Result<()> {
        let width = self.schema.fields().len() - 2;
        let counts = |rows: &RowBatch| rows.columns[width + 1].as_primitive::<Int64Type>().values().clone();
        let [mut leader, mut follower] = [(); 2].map(|()| GroupReader::new(sorted.read(), width));
        while leader.has_more()? {
            let mut total = 0;
            leader.read_one(&mut |rows| {
                total += counts(&rows).iter().sum::<i64>();
                // An empty batch gives the sink a chance to pause or cancel the task during a long group.
                sink(RowBatch::new(Vec::new(), 0))
            })?;
            // Each percentile interpolates between the values at two positions.
            let places: Vec<_> = self.percentiles.iter().map(|(it, output)| it.place(total, output)).collect();
            let wanted: Vec<i64> = places.iter().flat_map(|(ranks, _)| *ranks).collect();
            let (mut picked, mut passed) = (vec![None; wanted.len()], 0);
            follower.read_one(&mut |rows| {
                for (&count, row) in counts(&rows).iter().zip(0..) {
                    for (_, slot) in
                        wanted.iter().zip(&mut picked).filter(|(rank, _)| (passed..passed + count).contains(*rank))
                    {
                        *slot = Some(rows.take(&UInt32Array::from(vec![row]))?);
                    }
                    passed += count;
                }
                sink(RowBatch::new(Vec::new(), 0))
            })?;
            // Nothing was picked if all the group's values are NULL.
            let Some(picked) = picked.into_iter().collect::<Option<Vec<RowBatch>>>() else { continue };
            let mut columns: Vec<ArrayRef> = picked[0].columns[..width].to_vec();
            for (((percentile, output), (_, weight)), pair) in self.percentiles.iter().zip(places).zip(picked.chunks(2))
            {
                columns.push(percentile.between(
                    &pair[0].columns[width],
                    &pair[1].columns[width],
                    &[weight],
                    output,
                )?);
            }
            sink(RowBatch::new(columns, 1))?;
        }
        Ok(())
    }
}

/// Reads sorted rows one group at a time.
struct GroupReader {
    batches: SortedBatches,
    keys: Keys,
    converter: Option<RowConverter>,
    /// The current batch, its encoded keys, and how many of its rows have been read.
    head: Option<(RowBatch, row::Rows, usize)>,
}

impl GroupReader {
    fn new(batches: SortedBatches, width: usize) -> GroupReader {
        // The row encoder needs at least one column, so a constant is added for the sake of aggregates without keys.
        let keys = move |rows: &RowBatch| {
            let same: ArrayRef = Arc::new(UInt32Array::from_value(0, rows.count));
            let columns = rows.columns[..width].iter().cloned().chain([same]);
            Ok(columns.map(|values| SortColumn { values, options: None }).collect())
        };
        GroupReader { batches, keys: Arc::new(keys), converter: None, head: None }
    }

    fn has_more(&mut self) -> Result<bool> {
        self.head.take_if(|(rows, _, read)| *read == rows.count);
        if self.head.is_none()
            && let Some(rows) = self.batches.next().transpose()?
        {
            let keys = encode(&self.keys, &mut self.converter, &rows)?;
            self.head = Some((rows, keys, 0));
        }
        Ok(self.head.is_some())
    }

    /// Sends `sink` the rows of the next group, which may span batches.
    fn read_one(&mut self, sink: Sink<'_>) -> Result<()> {
        let mut key = None;
        while self.has_more()?
            && let Some((rows, keys, read)) = &mut self.head
            && let key = key.get_or_insert_with(|| keys.row(*read).owned())
            && let count @ 1.. = (*read..rows.count).take_while(|&row| keys.row(row) == key.row()).count()
        {
            sink(rows.slice(*read, count))?;
            *read += count;
        }
        Ok(())
    }
}
