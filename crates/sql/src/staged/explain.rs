//! A layout, put into words.

use datafusion::logical_expr::LogicalPlan;
use firstlight_model::{Input, Plan};

use super::layout::{Arrival, Branch, Conclusion, Outlet, Source};
use super::top::lay_out;
use crate::error::Result;
use crate::explain::{early_answers, indented, step};
use crate::language::Query;
use crate::outlook::Outlook;
use crate::shape::Shape;

pub(crate) fn describe(query: &Query, plan: &Plan) -> Result<String> {
    let (layout, sampled) = lay_out(&query.plan, &plan.options, plan.has_long_lists)?;
    let mut lines = vec![match &sampled {
        Some(route) => {
            format!("Sampled: {}, {} of its {} blocks", route.name, plan.scan.len(), route.table.block_count())
        }
        None => "No table is sampled".to_owned(),
    }];
    if let Some((branch, outlet)) = &layout.map {
        lines.push(format!("\nMaps ({})", plan.scan.maps()));
        lines.extend(of_branch(branch).into_iter().chain([of_outlet(outlet)]));
    }
    for (step, stage) in layout.steps.iter().zip(0..) {
        let when = if plan.stage_graph.is_constant(stage) { "once" } else { "at each cut" };
        lines.push(format!("\nStage {stage} ({} partitions, {when})", plan.reducers));
        lines.extend(step.relays_state.then(|| "  Pass on the maps' output".to_owned()));
        lines.extend(step.branches.iter().flat_map(of_branch).chain([of_outlet(&step.outlet)]));
    }
    match layout.conclusion {
        Conclusion::Rows(ending) => {
            lines.push(match ending.arrival {
                Arrival::Ranged => "\nEach partition writes its rows".to_owned(),
                Arrival::Unordered | Arrival::Whole => "\nCoordinator\n  Merge the last stage's output".to_owned(),
            });
            lines.extend(ending.operators.iter().flat_map(step));
            let has_early_answers = sampled.is_some() && !plan.options.blocking;
            let early = if has_early_answers { "The result so far, not scaled up" } else { "None" };
            lines.push(format!("\nEarly answers\n  {early}"));
        }
        Conclusion::Groups(summit) => {
            let stage = layout.steps.len();
            lines.push(format!("\nStage {stage} and the coordinator\n  Merge the groups of {}", name(&summit.state)));
            lines.extend(summit.above.iter().flat_map(step));
            lines.push("\nEarly answers".to_owned());
            let shape = Shape::along(summit.route);
            lines.extend(early_answers(&shape, &Outlook::new(&shape, &query.columns)?, plan));
        }
    }
    Ok(lines.join("\n"))
}

fn of_branch(branch: &Branch) -> Vec<String> {
    let mut lines = match &branch.source {
        Source::Scan { scan, .. } => indented(scan, 2),
        Source::Once(plan) => [vec!["  On one partition:".to_owned()], indented(plan, 6)].concat(),
        Source::Rows(input) => vec![format!("  Read {}", name(input))],
        Source::Groups(input, _) => vec![format!("  Merge the groups of {}", name(input))],
        Source::SomeGroups(input, _) => vec![format!("  Sample the groups of {}", name(input))],
        Source::Join([left, right], join) => vec![format!("  {} and {}: {}", name(left), name(right), join.display())],
        Source::Window(input, window) => vec![format!("  {}: {}", name(input), window.display())],
        Source::Ranks(ranks) => vec![format!("  Sort {}, and pick its percentiles", name(&ranks.input))],
        Source::Sorted { ranged, .. } => vec![format!("  Sort {}", name(ranged))],
    };
    lines.extend(branch.operators.iter().flat_map(step));
    lines
}

fn of_outlet(outlet: &Outlet) -> String {
    match outlet {
        Outlet::Group(node) | Outlet::Observe(node) => format!("  {}", LogicalPlan::Aggregate(node.clone()).display()),
        Outlet::Shuffle(keys, _) => {
            let keys: Vec<String> = keys.expressions().into_iter().map(|key| key.unalias().to_string()).collect();
            format!("  Shuffle by [{}]", keys.join(", "))
        }
        Outlet::Keep => "  Store the rows".to_owned(),
        Outlet::Gather(_, usize::MAX) => "  Copy the rows to every node".to_owned(),
        Outlet::Gather(_, most) => format!("  Copy the first {most} rows to every node"),
        Outlet::Range(..) => "  Shuffle by range, for the exact answer only".to_owned(),
        Outlet::Answer => "  Answer".to_owned(),
    }
}

fn name(input: &Input) -> String {
    input.stage().map_or("the maps' output".to_owned(), |stage| format!("stage {stage}"))
}
