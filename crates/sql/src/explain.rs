//! A plan, put into words.

use datafusion::logical_expr::LogicalPlan;
use firstlight_model::Plan;

use super::continuous;
use super::error::Result;
use super::language::Query;
use super::operators::Operator;
use super::outlook::Outlook;
use super::shape::Shape;

pub(super) fn describe(query: &Query, plan: &Plan) -> Result<String> {
    let whole: Vec<&str> = plan.whole.iter().map(|table| table.name.as_str()).collect();
    let mut lines = Vec::new();
    if let Some(call) = &query.window_call {
        let shape = continuous::shape_of(&query.plan)?;
        lines.push(format!("Continuous: this runs over each window of {}, with a map for each partition", call.stream));
        lines.extend(whole.iter().map(|table| format!("Read whole by every node, as it is now: {table}")));
        lines.extend(shape.route.operators.iter().flat_map(step));
        return Ok(lines.join("\n"));
    }
    let Some(shape) = Shape::of(&query.plan) else {
        lines.push("No table is sampled, so there are no early answers. The coordinator runs all of this:".to_owned());
        lines.extend(indented(&query.plan, 2));
        return Ok(lines.join("\n"));
    };

    let (route, scan) = (&shape.route, &plan.scan);
    let unit = if route.is_weighed_in_rows() { "rows" } else { "bytes" };
    let blocks = route.table.block_count();
    lines.push(format!("Sampled: {}, {} of its {blocks} blocks ({} {unit})", route.name, scan.len(), plan.weight));
    if !whole.is_empty() {
        lines.push(format!("Read whole by every node: {}", whole.join(", ")));
    }

    let read: Vec<&str> = route.schema.fields().iter().map(|field| field.name().as_str()).collect();
    lines.push(format!("\nMaps ({})", scan.maps()));
    lines.push(format!("  Read: {}", if read.is_empty() { "no columns".to_owned() } else { read.join(", ") }));
    let mapped = route.row_wise().len() + usize::from(shape.grouping.is_some());
    let reduced = route.operators.len() - shape.on_coordinator.len();
    lines.extend(route.operators[..mapped].iter().flat_map(step));
    lines.push(format!("\nReducers ({})\n  Merge the maps' output", plan.reducers));
    lines.extend(route.operators[mapped..reduced].iter().flat_map(step));
    lines.push("\nCoordinator\n  Merge the reducers' output".to_owned());
    lines.extend(shape.on_coordinator.iter().flat_map(step));

    lines.push("\nEarly answers".to_owned());
    lines.extend(early_answers(&shape, &Outlook::new(&shape, &query.columns)?, plan));
    Ok(lines.join("\n"))
}

pub(super) fn early_answers(shape: &Shape, outlook: &Outlook, plan: &Plan) -> Vec<String> {
    if plan.options.blocking {
        return vec!["  None: this is a blocking run".to_owned()];
    }
    let mut lines = Vec::new();
    let estimated: Vec<&str> = outlook.estimated().collect();
    if shape.is_estimated() && plan.observed_ranks > 0 && !estimated.is_empty() {
        lines.push(format!("  Estimated, with intervals wherever honest ones exist: {}", estimated.join(", ")));
    } else if shape.is_estimated() && plan.observed_ranks > 0 {
        lines.push("  Sums and counts are scaled up".to_owned());
    } else {
        lines.push("  The result so far, not scaled up".to_owned());
    }
    lines.extend(outlook.hopeless.iter().map(|(name, why)| format!("  No interval for {name}: {why}")));
    lines
}

/// An operator, and under it whatever it reads whole.
pub(super) fn step(operator: &Operator) -> Vec<String> {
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
