//! The lines of `EXPLAIN` for one step: its sources, its operators and its output.

use datafusion::logical_expr::LogicalPlan;
use firstlight_model::Input;

use crate::operators::Operator;
use crate::physical::{Branch, BranchSource, NullKeys, OutputMode};

pub(super) fn of_branch(branch: &Branch) -> Vec<String> {
    let mut lines = match &branch.source {
        BranchSource::Scan { scan, sampled: true } => {
            let read = Vec::from_iter(scan.schema().fields().iter().map(|field| field.name().as_str()));
            vec![format!("  Read: {}", if read.is_empty() { "no columns".to_owned() } else { read.join(", ") })]
        }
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

pub(super) fn of_output_mode(output_mode: &OutputMode) -> String {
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

pub(super) fn name(input: &Input) -> String {
    input.stage().map_or("the maps' output".to_owned(), |stage| format!("stage {stage}"))
}

/// One line for an operator, followed by the plans of its broadcast inputs.
pub(super) fn describe_operator(operator: &Operator) -> Vec<String> {
    if matches!(operator.plan, LogicalPlan::SubqueryAlias(_)) {
        return Vec::new();
    }
    [format!("  {}", operator.plan.display())]
        .into_iter()
        .chain(operator.other_inputs().into_iter().flat_map(|input| indented(input, 6)))
        .collect()
}

pub(super) fn indented(plan: &LogicalPlan, spaces: usize) -> Vec<String> {
    plan.display_indent().to_string().lines().map(|line| format!("{:spaces$}{line}", "")).collect()
}
