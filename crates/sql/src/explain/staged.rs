//! `EXPLAIN` for a multi-stage plan: each stage's sources, operators and output.

use datafusion::logical_expr::LogicalPlan;
use firstlight_model::{Input, Plan};

use super::{describe_operator, early_answers, indented, missing_intervals};
use crate::error::Result;
use crate::language::Query;
use crate::staged::physical_plan::{Branch, BranchSource, Cuts, FinalStep, NullKeys, OutputMode, RowOrder};
use crate::staged::{Choices, plan_stages};

pub(crate) fn describe(query: &Query, plan: &Plan) -> Result<String> {
    let (physical, sampled) = plan_stages(&query.plan, &plan.options, Choices::stored_in(plan))?;
    let mut lines = vec![match (&sampled, physical.union_scan()) {
        (_, Some(scan)) => {
            let names = Vec::from_iter(scan.paths.iter().map(|path| path.name.as_str())).join(", ");
            let (first, blocks) = (plan.scan.sample_len(), scan.block_count());
            let after = if first > 0 { format!(", after {first} for their samples") } else { String::new() };
            format!("Sampled: {names}, {} of their {blocks} blocks{after}", plan.scan.len() - first)
        }
        (Some(path), None) => format!("Sampled: {}", super::blocks_read(path, &plan.scan)),
        (None, None) => "No table is sampled".to_owned(),
    }];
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
        lines.extend(stage_plan.branches.iter().flat_map(of_branch).chain([of_output_mode(&stage_plan.output_mode)]));
    }
    let caveats = physical.caveats(sampled.as_ref(), plan, &query.columns)?;
    match physical.final_step {
        FinalStep::Rows(row_output) => {
            lines.push(match row_output.row_order {
                RowOrder::Ranged => "\nEach partition writes its rows".to_owned(),
                RowOrder::Unordered | RowOrder::SinglePartition => {
                    "\nCoordinator\n  Merge the last stage's output".to_owned()
                }
            });
            lines.extend(row_output.operators.iter().flat_map(describe_operator));
            let has_early_answers = sampled.is_some() && !plan.options.blocking;
            let early = match has_early_answers {
                true if row_output.is_estimated => "Estimates with intervals, from the lowest levels of the sample",
                true => "The result so far, not scaled up",
                false => "None",
            };
            lines.push(format!("\nEarly answers\n  {early}"));
            lines.extend(missing_intervals(Default::default(), &caveats).filter(|_| has_early_answers));
        }
        FinalStep::Groups(aggregate) => {
            let stage = physical.stages.len();
            lines
                .push(format!("\nStage {stage} and the coordinator\n  Merge the groups of {}", name(&aggregate.state)));
            lines.extend(aggregate.above.iter().flat_map(describe_operator));
            lines.push("\nEarly answers".to_owned());
            let split = aggregate.split()?;
            lines.extend(early_answers(&split, &query.columns, &caveats, plan)?);
        }
    }
    Ok(lines.join("\n"))
}

fn of_branch(branch: &Branch) -> Vec<String> {
    let mut lines = match &branch.source {
        BranchSource::Scan { scan, .. } => indented(scan, 2),
        BranchSource::Union(_, branches) => {
            let indent = |branch| of_branch(branch).into_iter().map(|line| format!("    {line}"));
            ["  Each block is of one branch of a union:".to_owned()]
                .into_iter()
                .chain(branches.iter().flat_map(indent))
                .collect()
        }
        BranchSource::Once(plan) => [vec!["  On one partition:".to_owned()], indented(plan, 6)].concat(),
        BranchSource::Rows(input) => vec![format!("  Read {}", name(input))],
        BranchSource::LowestLevels => vec!["  Read the sample's lowest levels from the maps' output".to_owned()],
        BranchSource::Groups(input, _) => vec![format!("  Merge the groups of {}", name(input))],
        BranchSource::SomeGroups(input, _) => vec![format!("  Sample the groups of {}", name(input))],
        BranchSource::Join([left, right], join) => {
            vec![format!("  {} and {}: {}", name(left), name(right), join.display())]
        }
        BranchSource::Window(input, window) => vec![format!("  {}: {}", name(input), window.display())],
        BranchSource::KeyList(input, key) => {
            vec![format!(
                "  List {} of {}, unless there are too many",
                key.expressions()[0].clone().unalias(),
                name(input)
            )]
        }
        BranchSource::Ranks(ranks) => vec![format!("  Sort {}, and pick its percentiles", name(&ranks.input))],
        BranchSource::Sorted { ranged, .. } => vec![format!("  Sort {}", name(ranged))],
    };
    lines.extend(branch.operators.iter().flat_map(describe_operator));
    lines
}

fn of_output_mode(output_mode: &OutputMode) -> String {
    match output_mode {
        OutputMode::Group(node) | OutputMode::Observe(node, _) => {
            format!("  {}", LogicalPlan::Aggregate(node.clone()).display())
        }
        OutputMode::Shuffle(keys, _) => {
            let keys: Vec<String> = keys.expressions().into_iter().map(|key| key.unalias().to_string()).collect();
            format!("  Shuffle by [{}]", keys.join(", "))
        }
        OutputMode::ShuffleLeading(keys, _, ranks) => {
            let shuffle = of_output_mode(&OutputMode::Shuffle(keys.clone(), NullKeys::Match));
            format!("{shuffle}, without rows that rank below {}", ranks.most)
        }
        OutputMode::Keep => "  Store the rows".to_owned(),
        OutputMode::Gather(_, usize::MAX) => "  Copy the rows to every node".to_owned(),
        OutputMode::Gather(_, most) => format!("  Copy the first {most} rows to every node"),
        OutputMode::Range(..) => "  Shuffle by range, for the exact answer only".to_owned(),
        OutputMode::Answer => "  Answer".to_owned(),
    }
}

fn name(input: &Input) -> String {
    input.stage().map_or("the maps' output".to_owned(), |stage| format!("stage {stage}"))
}
