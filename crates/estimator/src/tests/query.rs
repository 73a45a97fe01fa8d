//! One grouped query over a synthetic log, run as a job would run it.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Float64Array, Int64Array, TimestampSecondArray};
use arrow::compute::cast;
use arrow::compute::kernels::numeric::div;
use arrow::datatypes::{DataType, Float64Type, Int64Type};
use firstlight_compute::aggregate::{Aggregation, Argument, Call, Function, Observe};
use firstlight_compute::{Coverage, Page};
use firstlight_model::{Cut, Options, Plan, Scan, StageGraph, Work};

use super::log::{Block, DAY_SECONDS, Row};
use crate::{
    ArgumentBounds, BlockStatistics, Estimator, ExpressionBounds, Intervals, OutputColumn, Quantity, Role, Selection,
    ValueRange, prioritize_scan,
};

pub const MAPS: u32 = 16;
/// The positions of the calls in the aggregation.
pub const COUNT: usize = 0;
pub const LATE_RATE: usize = 1;
pub const SUM: usize = 2;
pub const MEAN: usize = 3;
pub const STDDEV: usize = 4;
pub const MAX: usize = 5;
/// Only a query [with percentiles](TestQuery::with_percentiles) has these.
pub const MEDIAN: usize = 6;
pub const P99: usize = 7;
/// There are two keys: a row's own, and its day (or zero, if the query is not by day).
const KEYS: usize = 2;

/// How a job is run.
#[derive(Clone, Copy)]
pub struct Job {
    pub seed: u64,
    pub observed_ranks: u32,
    /// Whether the index has bounds.
    pub has_statistics: bool,
    /// How many times faster a quarter of the maps are than the rest.
    pub lead: u32,
    pub until_error: Option<&'static str>,
}

pub const JOB: Job = Job { seed: 0, observed_ranks: 256, has_statistics: true, lead: 1, until_error: None };

pub struct TestQuery {
    pub aggregation: Aggregation,
    pub blocks: Vec<Block>,
    pub by_day: bool,
    /// Whether the index has the bounds of a row's own key.
    pub has_key_bounds: bool,
    /// For each block, its page when unobserved and when observed.
    pages: Vec<[Page; 2]>,
    /// The least and the greatest amount of each block.
    amounts: Arc<[ValueRange]>,
}

/// Some outputs' values for each group, as `values[output][row]`.
pub struct Evaluated {
    pub groups: Vec<(i64, i64)>,
    pub rows: Vec<f64>,
    pub values: Vec<Vec<f64>>,
}

impl TestQuery {
    pub fn new(blocks: Vec<Block>, by_day: bool) -> TestQuery {
        TestQuery::with_calls(blocks, by_day, &[])
    }

    pub fn with_percentiles(blocks: Vec<Block>) -> TestQuery {
        let median = Function::Percentile { fraction: 0.5, interpolate: true, descending: false };
        let p99 = Function::Percentile { fraction: 0.01, interpolate: false, descending: true };
        TestQuery::with_calls(blocks, false, &[median, p99])
    }

    fn with_calls(blocks: Vec<Block>, by_day: bool, more: &[Function]) -> TestQuery {
        let call = |function, argument: Option<usize>| {
            let arguments = argument.map(|index| Argument { index, data_type: DataType::Float64 });
            let output = if argument.is_some() { DataType::Float64 } else { DataType::Int64 };
            Call { function, arguments: arguments.into_iter().collect(), filter: None, output }
        };
        let of_amount = [Function::Sum, Function::Mean, Function::Variance { sample: true, sqrt: true }, Function::Max];
        let mut calls = vec![call(Function::Count, None), call(Function::Mean, Some(1))];
        calls.extend(of_amount.iter().chain(more).map(|&function| call(function, Some(0))));
        let aggregation = Aggregation::new(&[DataType::Int64, DataType::Int64], &calls).unwrap();

        let map = |(block, id): (&Block, u32)| {
            [None, Some(Observe::Block(id))].map(|observe| page(&aggregation, &block.rows, by_day, observe))
        };
        let pages = blocks.iter().zip(0..).map(map).collect();
        let amounts = blocks.iter().map(|block| ValueRange::of(block.rows.iter().map(|(_, row)| row.amount))).collect();
        TestQuery { aggregation, blocks, by_day, has_key_bounds: false, pages, amounts }
    }

    pub fn blocks(&self) -> u32 {
        self.blocks.len() as u32
    }

    pub fn exact(&self, outputs: &[OutputColumn<'_>]) -> Evaluated {
        let pages: Vec<Page> = self.pages.iter().map(|[page, _]| page.clone()).collect();
        Evaluated::new(self.aggregation.evaluate(&self.aggregation.combine(&pages).unwrap()).unwrap(), outputs)
    }

    /// The estimate once `chunks` have been read, of the `top` groups by count or of all.
    pub fn estimate(
        &self,
        job: Job,
        chunks: u32,
        outputs: &[OutputColumn<'_>],
        top: Option<usize>,
    ) -> (Evaluated, Intervals) {
        let (estimator, coverage, mut state) = self.run(job, chunks);
        let (sample, mut selection) = (estimator.at(&coverage).unwrap(), Selection::default());
        if let Some(top) = top {
            let counts = Evaluated::new(sample.evaluate(&self.aggregation, &state).unwrap(), &[]).rows;
            let mut rows: Vec<usize> = (0..counts.len()).collect();
            rows.sort_by(|&a, &b| counts[b].total_cmp(&counts[a]));
            let kept: Vec<Page> = rows[..top].iter().map(|&row| Page::new(state.batch().slice(row, 1))).collect();
            selection = Selection { candidates: counts.len(), calls: vec![COUNT], keeps_greatest: true };
            state = self.aggregation.combine(&kept).unwrap();
        }
        let table = Evaluated::new(sample.evaluate(&self.aggregation, &state).unwrap(), outputs);
        (table, sample.intervals(&self.aggregation, &state, outputs, &selection).unwrap())
    }

    /// The estimator, the coverage and the combined state once `chunks` have been read.
    pub fn run(&self, job: Job, chunks: u32) -> (Estimator, Coverage, Page) {
        let weights: Vec<u64> = self.blocks.iter().map(|block| block.weight).collect();
        let statistics = self.statistics(job);
        let scan =
            prioritize_scan(Scan::new(job.seed, MAPS, 0..self.blocks()), |block| weights[block as usize], &statistics);
        let observed_ranks = job.observed_ranks + scan.take_all().len() as u32;
        let plan = plan(job, scan, weights.iter().sum(), observed_ranks);
        let mut order: Vec<_> = plan.scan.in_order().collect();
        order.sort_by_key(|chunk| chunk.rank * if chunk.id.map < MAPS / 4 { 1 } else { job.lead });
        let (mut prefixes, mut weight, mut pages) = (vec![0; MAPS as usize], 0, Vec::new());
        for chunk in &order[..chunks as usize] {
            prefixes[chunk.id.map as usize] += 1;
            weight += weights[chunk.block as usize];
            pages.push(self.pages[chunk.block as usize][usize::from(chunk.rank < observed_ranks)].clone());
        }
        let estimator = Estimator::new(&plan, move |block| weights[block as usize], statistics);
        let coverage = Coverage { cut: Cut::from(prefixes), weight, complete: false, windows: 0..0 };
        (estimator, coverage, self.aggregation.combine(&pages).unwrap())
    }

    pub fn statistics(&self, job: Job) -> BlockStatistics {
        // The plan shows that a rate's argument is zero or one.
        let mut arguments =
            BTreeMap::from([((LATE_RATE, 0), Arc::new(|_| ValueRange::of([0.0, 1.0])) as ArgumentBounds)]);
        if !job.has_statistics {
            return BlockStatistics { arguments, ..BlockStatistics::default() };
        }
        let amounts = self.amounts.clone();
        let amounts: ArgumentBounds = Arc::new(move |block| amounts[block as usize]);
        arguments.extend([SUM, MEAN, STDDEV].map(|call| ((call, 0), amounts.clone())));
        let mut statistics = Vec::new();
        let times =
            |end: fn(&Block) -> i64| Arc::new(TimestampSecondArray::from_iter_values(self.blocks.iter().map(end)));
        statistics
            .extend(self.by_day.then(|| day_bounds(times(|block| block.seconds.0), times(|block| block.seconds.1))));
        let keys = |pick: fn(i64, i64) -> i64| {
            let bounds = self.blocks.iter().map(|block| block.rows.iter().map(|(_, row)| row.key).reduce(pick));
            Arc::new(bounds.collect::<Int64Array>())
        };
        statistics.extend(self.has_key_bounds.then(|| ExpressionBounds {
            is_column: true,
            null_shares: None,
            zones: Default::default(),
            role: Role::Key(0),
            min: keys(i64::min),
            max: keys(i64::max),
            evaluate: Box::new(|keys| Ok(keys.clone())),
        }));
        BlockStatistics { expressions: statistics, arguments, ..BlockStatistics::default() }
    }
}

/// The plan of a job that runs `scan`.
pub fn plan(job: Job, scan: Scan, weight: u64, observed_ranks: u32) -> Plan {
    Plan {
        nonce: 0,
        digest: 0,
        continuous: None,
        user: String::new(),
        submitted: Default::default(),
        work: Work::Sql(String::new()),
        options: Options { until_error: job.until_error.map(|share| share.parse().unwrap()), ..Options::default() },
        sampled: None,
        whole: Vec::new(),
        scan,
        weight,
        reducers: 1,
        stage_graph: StageGraph::default(),
        planner: Default::default(),
        whole_weight: 0,
        branches: Vec::new(),
        freshness: Default::default(),
        statement: None,
        change: None,
        constants: Vec::new(),
        is_private: false,
        explanation: None,
        known_answer: None,
        observed_ranks,
    }
}

/// The page that a mapper would make of these rows, each of which comes with its second.
pub fn page(aggregation: &Aggregation, rows: &[(i64, Row)], by_day: bool, observe: Option<Observe>) -> Page {
    let days = rows.iter().map(|(second, _)| if by_day { second / DAY_SECONDS } else { 0 });
    let keys = [integers(rows.iter().map(|(_, row)| row.key)), integers(days)];
    let lates = rows.iter().map(|(_, row)| f64::from(row.is_late));
    let arguments = [floats(rows.iter().map(|(_, row)| row.amount)), floats(lates)];
    let mut grouper = aggregation.grouper();
    grouper.update(rows.len(), &keys, &arguments, &[]).unwrap();
    grouper.finish_observing(observe).unwrap()
}

impl Evaluated {
    pub fn new((keys, values): (Vec<ArrayRef>, Vec<ArrayRef>), outputs: &[OutputColumn<'_>]) -> Evaluated {
        let key = |place: usize| keys[place].as_primitive::<Int64Type>().values().iter().copied();
        let columns = [&keys[..], &values].concat();
        Evaluated {
            groups: key(0).zip(key(1)).collect(),
            rows: numbers(&values[COUNT]),
            values: outputs.iter().map(|output| numbers(&(output.evaluate)(&columns).unwrap())).collect(),
        }
    }

    pub fn places(&self) -> HashMap<(i64, i64), usize> {
        self.groups.iter().copied().zip(0..).collect()
    }
}

/// The bounds of the key that is a row's day, from each block's first and last second.
pub fn day_bounds(min: ArrayRef, max: ArrayRef) -> ExpressionBounds {
    let day = |times: &ArrayRef| div(&cast(times, &DataType::Int64).unwrap(), &Int64Array::new_scalar(DAY_SECONDS));
    ExpressionBounds {
        is_column: false,
        null_shares: None,
        role: Role::Key(1),
        min,
        max,
        zones: Default::default(),
        evaluate: Box::new(move |times| Ok(day(times).unwrap())),
    }
}

/// A column that is just one call.
pub fn plain(name: &'static str, call: usize) -> OutputColumn<'static> {
    OutputColumn {
        is_decisive: true,
        name,
        quantity: match call {
            LATE_RATE => Quantity::Proportion { whole: 1.0, of_indicators: true },
            MEAN => Quantity::Mean { whole: 1.0 },
            _ => Quantity::Amount,
        },
        is_bare_call: true,
        calls: vec![call],
        evaluate: Box::new(move |columns| Ok(columns[KEYS + call].clone())),
    }
}

/// A column that is a function of some calls.
pub fn formula(name: &'static str, calls: &[usize], of: fn(&[f64]) -> f64) -> OutputColumn<'static> {
    let used = calls.to_vec();
    let evaluate = move |columns: &[ArrayRef]| {
        let inputs: Vec<Vec<f64>> = used.iter().map(|call| numbers(&columns[KEYS + call])).collect();
        Ok(floats((0..columns[0].len()).map(|row| of(&inputs.iter().map(|input| input[row]).collect::<Vec<_>>()))))
    };
    OutputColumn {
        is_decisive: true,
        name,
        quantity: Quantity::Amount,
        is_bare_call: false,
        calls: calls.to_vec(),
        evaluate: Box::new(evaluate),
    }
}

fn numbers(array: &ArrayRef) -> Vec<f64> {
    let floats = cast(array, &DataType::Float64).unwrap();
    floats.as_primitive::<Float64Type>().iter().map(|value| value.unwrap_or(f64::NAN)).collect()
}

fn integers(values: impl Iterator<Item = i64>) -> ArrayRef {
    Arc::new(Int64Array::from_iter_values(values))
}

fn floats(values: impl Iterator<Item = f64>) -> ArrayRef {
    Arc::new(Float64Array::from_iter_values(values))
}
