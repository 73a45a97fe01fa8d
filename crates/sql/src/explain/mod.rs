//! `EXPLAIN`: describes which operators run where, and what early answers will offer. [`staged`] does so for
//! multi-stage plans.

pub(crate) mod staged;

use std::collections::BTreeMap;

use datafusion::logical_expr::LogicalPlan;
use firstlight_model::api::Column;
use firstlight_model::{Plan, Scan};

use crate::analysis::derived::{DerivedColumns, is_scaled_roll_up};
use crate::analysis::intervals::IntervalAnalysis;
use crate::analysis::sample_key::KeyUse;
use crate::analysis::scaling::Scaling;
use crate::analysis::split::{PlanSplit, broadcast_paths};
use crate::analysis::within_keys::WithinKeys;
use crate::continuous;
use crate::error::Result;
use crate::execution::caveats::Caveats;
use crate::language::Query;
use crate::operators::{Operator, ScanPath};

/// Describes a single-stage or continuous plan.
pub(crate) fn describe(query: &Query, plan: &Plan) -> Result<String> {
    let broadcast: Vec<&str> = plan.whole.iter().map(|table| table.name.as_str()).collect();
    let mut lines = Vec::new();
    if let Some(call) = &query.window_call {
        let split = continuous::split_of(&query.plan)?;
        lines.push(format!("Continuous: this runs over each window of {}, with a map for each partition", call.stream));
        lines.extend(broadcast.iter().map(|table| format!("Read whole by every node, as it is now: {table}")));
        lines.extend(split.path.operators.iter().flat_map(describe_operator));
        return Ok(lines.join("\n"));
    }
    let Some(split) = PlanSplit::of(&query.plan) else {
        lines.push("No table is sampled, so there are no early answers. The coordinator runs all of this:".to_owned());
        lines.extend(indented(&query.plan, 2));
        return Ok(lines.join("\n"));
    };

    let (path, scan) = (&split.path, &plan.scan);
    let unit = if path.is_weighed_in_rows() { "rows" } else { "bytes" };
    lines.push(format!("Sampled: {} ({} {unit})", blocks_read(path, scan), plan.weight));
    let whole = broadcast_paths(&query.plan, Some(path))?;
    let (broadcast, looked_up): (Vec<&str>, Vec<&str>) =
        broadcast.iter().partition(|&&name| plan.constants.is_empty() || whole.iter().any(|path| path.name == name));
    for (how, tables) in [("whole by every node", broadcast), ("by the planner, for a subquery's value", looked_up)] {
        lines.extend((!tables.is_empty()).then(|| format!("Read {how}: {}", tables.join(", "))));
    }

    let read: Vec<&str> = path.schema.fields().iter().map(|field| field.name().as_str()).collect();
    lines.push(format!("\nMaps ({})", scan.own_maps()));
    lines.push(format!("  Read: {}", if read.is_empty() { "no columns".to_owned() } else { read.join(", ") }));
    let mapped = path.row_wise().len() + usize::from(split.grouping.is_some());
    let reduced = path.operators.len() - split.on_coordinator.len();
    lines.extend(path.operators[..mapped].iter().flat_map(describe_operator));
    lines.push(format!("\nReducers ({})\n  Merge the maps' output", plan.reducers));
    lines.extend(path.operators[mapped..reduced].iter().flat_map(describe_operator));
    lines.push("\nCoordinator\n  Merge the reducers' output".to_owned());
    lines.extend(split.on_coordinator.iter().flat_map(describe_operator));

    lines.push("\nEarly answers".to_owned());
    let nested = KeyUse::of(&split).filter(|_| scan.has_sample()).and_then(|key_use| key_use.nested);
    let estimated = nested.as_ref().map_or(&split, |nested| &nested.outer);
    let caveats = Caveats::new(&Scaling::of(&split, plan)?, &query.columns);
    lines.extend(early_answers(estimated, &query.columns, &caveats, plan)?);
    Ok(lines.join("\n"))
}

/// Describes a plan whose reducers run its self-joins and windows key by key.
pub(crate) fn describe_within_keys(query: &Query, plan: &Plan) -> Result<String> {
    let Some(WithinKeys { scan, outer, aggregate, .. }) = WithinKeys::of(&query.plan)? else {
        return describe(query, plan);
    };
    let mut lines = vec![format!("Sampled: {}", blocks_read(&scan, &plan.scan))];
    lines.push(format!("\nMaps ({})\n  Shuffle the rows by their key", plan.scan.own_maps()));
    lines.push(format!("\nReducers ({}), for each key", plan.reducers));
    lines.extend(indented(&aggregate.input, 2));
    lines.push("\nCoordinator".to_owned());
    lines.extend(outer.path.operators.iter().flat_map(describe_operator));
    lines.push("\nEarly answers".to_owned());
    lines.extend(early_answers(
        &outer,
        &query.columns,
        &Caveats::new(&Scaling::of(&outer, plan)?, &query.columns),
        plan,
    )?);
    Ok(lines.join("\n"))
}

/// Describes which columns of an early answer are scaled up and get intervals, and why the others do not.
fn early_answers(split: &PlanSplit, columns: &[Column], caveats: &Caveats, plan: &Plan) -> Result<Vec<String>> {
    if plan.options.blocking {
        return Ok(vec!["  None: this is a blocking run".to_owned()]);
    }
    let mut lines = Vec::new();
    let analysis = IntervalAnalysis::new(split, columns)?;
    let (mut estimated, mut no_interval) = (Vec::from_iter(analysis.estimated()), analysis.no_interval.clone());
    for (place, _) in DerivedColumns::of(split, plan).into_iter().flat_map(|derived| derived.columns) {
        no_interval.remove(&columns[place].name);
        estimated.push(&columns[place].name);
    }
    let is_scaled = split.is_estimated() && plan.is_observed() || is_scaled_roll_up(split, plan);
    if is_scaled && !estimated.is_empty() {
        lines.push(format!("  Estimated, with intervals wherever honest ones exist: {}", estimated.join(", ")));
    } else if is_scaled {
        lines.push("  Sums and counts are scaled up".to_owned());
    } else {
        lines.push("  The result so far, not scaled up".to_owned());
    }
    lines.extend(missing_intervals(no_interval, caveats));
    Ok(lines)
}

fn missing_intervals(mut no_interval: BTreeMap<String, String>, caveats: &Caveats) -> impl Iterator<Item = String> {
    caveats.add_reasons(&mut no_interval);
    no_interval.into_iter().map(|(name, why)| {
        format!("  No {} for {name}: {why}", if caveats.withheld.contains(&name) { "value" } else { "interval" })
    })
}

/// Which table a scan reads, and how much of it.
fn blocks_read(path: &ScanPath, scan: &Scan) -> String {
    let (name, own_blocks, blocks) = (&path.name, scan.len() - scan.sample_len(), path.table.block_count());
    let key = path.table.sample().and_then(|sample| sample.design().key.as_ref());
    let by = key.map(|key| format!(" by {}", key.name)).unwrap_or_default();
    match scan.sample_len() {
        0 => format!("{name}, {own_blocks} of its {blocks} blocks"),
        first => format!("{name}, {own_blocks} of its {blocks} blocks, after {first} for its sample{by}"),
    }
}

/// One line for an operator, followed by the plans of its broadcast inputs.
fn describe_operator(operator: &Operator) -> Vec<String> {
    if matches!(operator.plan, LogicalPlan::SubqueryAlias(_)) {
        return Vec::new();
    }
    [format!("  {}", operator.plan.display())]
        .into_iter()
        .chain(operator.other_inputs().into_iter().flat_map(|input| indented(input, 6)))
        .collect()
}

fn indented(plan: &LogicalPlan, spaces: usize) -> Vec<String> {
    plan.display_indent().to_string().lines().map(|line| format!("{:spaces$}{line}", "")).collect()
}
