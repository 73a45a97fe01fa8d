//! Chooses among the equivalent forms of a batch query, by which of them can be estimated.
//!
//! Invariant: the stored plan's flags name the form, so [`restore`] finds it again without reading any data.

use firstlight_compute::Request;
use firstlight_model::{Options, Plan};

use super::layout::choice::Choices;
use super::layout::query::physical_plan;
use super::layout::united_aggregates::with_united_aggregates;
use super::layout::window_totals;
use super::small_keys::groups_by_small_keys;
use super::{joins, stored, within_keys};
use crate::analysis::estimable_form::EstimableForm;
use crate::analysis::sample_key::{counts_keys, grouped_by_key_first, on_key_samples};
use crate::analysis::within_keys::WithinKeys;
use crate::error::{Error, Result};
use crate::language::{Query, Tables};
use crate::physical::{BranchSource, PhysicalPlan};

/// Plans a query on the sample of one of its tables' ids if only that can estimate it, and otherwise on the main samples.
/// Also returns the query, over the tables that the plan pins.
pub(crate) fn with_best_sample(request: &Request, query: Query, tables: &Tables) -> Result<(Query, Plan)> {
    if !request.options.blocking {
        if tables.values().any(|table| table.sample().is_some())
            && let Some(form) = EstimableForm::of(&query, &request.options)
            && let (estimable, mut plan) = with_best_sample(request, form.query, tables)?
            && (plan.planner.retires || !form.needs_few_groups)
            && plan.scan.has_sample()
            && plan.stage_graph.is_empty()
        {
            plan.planner.is_in_estimable_form = true;
            return Ok((estimable, plan));
        }
        let stages_filter_by_keys = || has_key_list(&query, &request.options);
        if let Some(plan) = within_keys::plan(request, &query, tables, stages_filter_by_keys)? {
            return Ok((query, plan));
        }
        for (by_key, tables) in on_key_samples(&query, tables)? {
            if let Some(plan) = within_keys::plan(request, &by_key, &tables, stages_filter_by_keys)? {
                return Ok((by_key, plan));
            }
            if (counts_keys(&by_key)? || groups_by_small_keys(&by_key)) && !counts_keys(&query)? {
                let plan = plan_of(request, &by_key, &tables)?;
                if plan.scan.has_sample() && plan.stage_graph.is_empty() {
                    return Ok((by_key, plan));
                }
            }
        }
    }
    plan_of(request, &query, tables).map(|plan| (query, plan))
}

/// Whether the query's stages filter one side of a join by the other's keys.
fn has_key_list(query: &Query, options: &Options) -> Result<bool> {
    let query = rewritten(query.clone(), options)?;
    let physical = physical_plan(&query.plan, options, Choices::make(&query.plan, options)?)?;
    let mut branches = physical.stages.iter().flat_map(|stage| &stage.branches);
    Ok(branches.any(|branch| matches!(branch.source, BranchSource::KeyList(..))))
}

fn plan_of(request: &Request, query: &Query, tables: &Tables) -> Result<Plan> {
    let query = rewritten(query.clone(), &request.options)?;
    if !window_totals::pays(&query)? || may_run_within_keys(&query, tables)? {
        return laid_out(request, &query, tables);
    }
    let mut plan = laid_out(request, &window_totals::as_joins(query)?, tables)?;
    plan.planner.joins_window_totals = true;
    Ok(plan)
}

/// Whether the query may keep its windows for the sake of estimates. A blocking run must then add floats up as those do.
fn may_run_within_keys(query: &Query, tables: &Tables) -> Result<bool> {
    let mut variants = on_key_samples(query, tables)?.into_iter().map(|(by_key, _)| by_key).chain([query.clone()]);
    variants.try_fold(false, |any, variant| Ok(any || WithinKeys::of(&variant.plan)?.is_some()))
}

fn laid_out(request: &Request, query: &Query, tables: &Tables) -> Result<Plan> {
    let choices = Choices::make(&query.plan, &request.options)?;
    if choices.has_stages
        && let Some(by_key) = grouped_by_key_first(query)?
        && let choices @ Choices { has_stages: false, .. } = Choices::make(&by_key.plan, &request.options)?
    {
        let mut plan = stored::plan(request, &by_key, tables, choices)?;
        plan.planner.has_long_lists = true;
        return Ok(plan);
    }
    stored::plan(request, query, tables, choices)
}

/// Applies the rewrites that need no flag, since they depend only on the tables' indexes.
fn rewritten(query: Query, options: &Options) -> Result<Query> {
    let united = with_united_aggregates(&query, options)?;
    joins::optimised(united.map_or_else(|| query.with_largest_total_as_input(), Ok)?, options)
}

/// The form of `query` that `plan` was made for, and its physical plan.
pub(crate) fn restore(query: Query, plan: &Plan) -> Result<(Query, PhysicalPlan)> {
    let form = plan.planner.is_in_estimable_form.then(|| EstimableForm::of(&query, &plan.options));
    let (mut query, choices) =
        (rewritten(form.flatten().map_or(query, |form| form.query), &plan.options)?, Choices::stored_in(plan));
    if plan.planner.joins_window_totals {
        query = window_totals::as_joins(query)?;
    }
    // Only this form can do without stages for its long lists.
    if choices.has_long_lists && !choices.has_stages {
        query = grouped_by_key_first(&query)?.unwrap_or(query);
    }
    let physical = physical_plan(&query.plan, &plan.options, choices)?;
    // A node that cut the plan elsewhere would misread the other nodes' shuffle data.
    if physical.stage_graph()? != plan.stage_graph || physical.sampled.is_some() != plan.sampled.is_some() {
        let why = "This node plans the query differently from the one that took it; run one version everywhere";
        return Err(Error::refusal(why));
    }
    Ok((query, physical))
}
