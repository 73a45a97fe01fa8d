//! `EXPLAIN`: describes which operators run where, and what early answers will offer.

mod steps;

use std::collections::BTreeMap;

use firstlight_model::api::Column;
use firstlight_model::{Plan, Scan};

use self::steps::{describe_operator, indented, name, of_branch, of_output_mode};
use crate::analysis::derived::{DerivedColumns, is_scaled_roll_up};
use crate::analysis::intervals::IntervalAnalysis;
use crate::analysis::sample_key::KeyUse;
use crate::analysis::scaling::Scaling;
use crate::analysis::split::{PlanSplit, broadcast_paths};
use crate::analysis::within_keys::WithinKeys;
use crate::continuous;
use crate::error::{Error, Result};
use crate::execution::caveats::Caveats;
use crate::language::{Query, WindowCall};
use crate::operators::ScanPath;
use crate::physical::{Cuts, FinalStep, PhysicalPlan, Reduction, RowOrder, RowOutput};

/// Describes a batch query's plan.
pub(crate) fn describe(query: &Query, physical: &PhysicalPlan, plan: &Plan) -> Result<String> {
    let (mut lines, caveats) = (tables_read(query, physical, plan)?, Caveats::of(physical, plan, &query.columns)?);
    if let Some((branch, output_mode)) = &physical.map {
        lines.push(format!("\nMaps ({})", plan.scan.own_maps()));
        lines.extend(of_branch(branch).into_iter().chain([of_output_mode(output_mode)]));
    }
    for (stage_plan, stage) in physical.stages.iter().zip(0..) {
        let when = match stage_plan.cuts {
            _ if plan.stage_graph.is_constant(stage) => "once",
            Cuts::All => "at each cut",
            Cuts::Early => "for estimates",
            Cuts::Last => "for the exact answer",
        };
        lines.push(format!("\nStage {stage} ({} partitions, {when})", plan.reducers));
        lines.extend(stage_plan.relayed.iter().map(|input| format!("  Pass on {}", name(input))));
        lines.extend(stage_plan.rolled_up.iter().map(|(input, _)| format!("  Roll up the groups of {}", name(input))));
        lines.extend(stage_plan.branches.iter().flat_map(of_branch).chain([of_output_mode(&stage_plan.output_mode)]));
    }
    match &physical.final_step {
        FinalStep::Reduce(reduction) => lines.extend(of_reduction(reduction, physical, query, &caveats, plan)?),
        FinalStep::Rows(row_output) => lines.extend(of_rows(row_output, &caveats, plan)),
        FinalStep::Local => {
            lines =
                vec!["No table is sampled, so there are no early answers. The coordinator runs all of this:".into()];
            lines.extend(indented(&query.plan, 2));
        }
    }
    Ok(lines.join("\n"))
}

fn tables_read(query: &Query, physical: &PhysicalPlan, plan: &Plan) -> Result<Vec<String>> {
    let Some(path) = &physical.sampled else { return Ok(vec!["No table is sampled".to_owned()]) };
    if let Some(scan) = physical.union_scan() {
        let names = Vec::from_iter(scan.paths.iter().map(|path| path.name.as_str())).join(", ");
        let (first, blocks) = (plan.scan.sample_len(), scan.block_count());
        let after = if first > 0 { format!(", after {first} for their samples") } else { String::new() };
        return Ok(vec![format!("Sampled: {names}, {} of their {blocks} blocks{after}", plan.scan.len() - first)]);
    }
    let unit = if path.is_weighed_in_rows() { "rows" } else { "bytes" };
    let mut lines = vec![format!("Sampled: {} ({} {unit})", blocks_read(path, &plan.scan), plan.weight)];
    // Stages say for themselves what they read.
    let others = plan.whole.iter().filter(|_| plan.stage_graph.is_empty()).map(|table| table.name.as_str());
    let whole = broadcast_paths(&query.plan, Some(path))?;
    let (broadcast, looked_up): (Vec<&str>, Vec<&str>) =
        others.partition(|&name| plan.constants.is_empty() || whole.iter().any(|path| path.name == name));
    for (how, tables) in [("whole by every node", broadcast), ("by the planner, for a subquery's value", looked_up)] {
        lines.extend((!tables.is_empty()).then(|| format!("Read {how}: {}", tables.join(", "))));
    }
    Ok(lines)
}

fn of_reduction(
    reduction: &Reduction,
    physical: &PhysicalPlan,
    query: &Query,
    caveats: &Caveats,
    plan: &Plan,
) -> Result<Vec<String>> {
    let (split, mut lines, mut nested) = (reduction.split()?, Vec::new(), None);
    if reduction.has_stage {
        let (stage, state) = (physical.stages.len(), name(&reduction.state));
        lines.push(format!("\nStage {stage} and the coordinator\n  Merge the groups of {state}"));
        lines.extend(reduction.above.iter().flat_map(describe_operator));
    } else {
        let on_reducers = &reduction.above[..reduction.above.len() - split.on_coordinator.len()];
        lines.push(format!("\nReducers ({})\n  Merge the maps' output", plan.reducers));
        lines.extend(on_reducers.iter().flat_map(describe_operator));
        lines.push("\nCoordinator\n  Merge the reducers' output".to_owned());
        lines.extend(split.on_coordinator.iter().flat_map(describe_operator));
        nested = KeyUse::of(&split).filter(|_| plan.scan.has_sample()).and_then(|key_use| key_use.nested);
    }
    lines.push("\nEarly answers".to_owned());
    lines.extend(early_answers(nested.as_ref().map_or(&split, |it| &it.outer), &query.columns, caveats, plan)?);
    Ok(lines)
}

fn of_rows(row_output: &RowOutput, caveats: &Caveats, plan: &Plan) -> Vec<String> {
    let mut lines = vec![match row_output.row_order {
        RowOrder::Ranged => "\nEach partition writes its rows".to_owned(),
        RowOrder::Unordered | RowOrder::SinglePartition => "\nCoordinator\n  Merge the last stage's output".to_owned(),
    }];
    lines.extend(row_output.operators.iter().flat_map(describe_operator));
    let has_early_answers = plan.sampled.is_some() && !plan.options.blocking;
    let early = match (has_early_answers, row_output.is_estimated) {
        (true, true) if plan.planner.has_long_lists => "Estimates with intervals, from the lowest levels of the sample",
        (true, true) => "Estimates with intervals, while the coordinator has room for the groups",
        (true, false) => "The result so far, not scaled up",
        (false, _) => "None",
    };
    lines.push(format!("\nEarly answers\n  {early}"));
    lines.extend(missing_intervals(Default::default(), caveats).filter(|_| has_early_answers));
    lines
}

pub(crate) fn describe_continuous(query: &Query, plan: &Plan, call: &WindowCall) -> Result<String> {
    let mut lines =
        vec![format!("Continuous: this runs over each window of {}, with a map for each partition", call.stream)];
    lines.extend(plan.whole.iter().map(|table| format!("Read whole by every node, as it is now: {}", table.name)));
    if let Some((how, source)) = continuous::describe_source(query, call)?.zip(query.source.as_ref()) {
        lines.extend([how].into_iter().chain(indented(&source.plan, 2)).chain(["For each window".to_owned()]));
    }
    lines.extend(continuous::split_of(&query.plan)?.path.operators.iter().flat_map(describe_operator));
    Ok(lines.join("\n"))
}

/// Describes a plan whose reducers run its self-joins and windows key by key.
pub(crate) fn describe_within_keys(query: &Query, plan: &Plan) -> Result<String> {
    let Some(WithinKeys { scan, outer, aggregate, .. }) = WithinKeys::of(&query.plan)? else {
        return Err(Error::refusal("this query cannot run key by key; please report this bug"));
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
