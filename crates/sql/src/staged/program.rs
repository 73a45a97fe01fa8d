//! The [`Program`] of a query that has stages.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, UInt32Array};
use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use datafusion::logical_expr::LogicalPlan;
use firstlight_model::api::Column;
use firstlight_model::{BlockId, Chunk, Failure, Plan, mix};

use super::answer::Answerer;
use super::chain::{self, Chain, Link};
use super::estimated::Estimated;
use super::layout::{Branch, Conclusion, Outlet};
use super::outlet::{Paging, group};
use super::placement::Placement;
use super::stage::SqlStage;
use super::top::lay_out;
use crate::error::{Error, Result};
use crate::language::Query;
use crate::lineage::Lineage;
use crate::operators::{Operator, Rows, page_of};
use crate::route::Route;
use firstlight_compute::{
    Coverage, Fetch, HashRange, MapOutput, Page, Pages, Program, ProgramAnswer, ResultSpill, Stage,
};

const SO_FAR: &str = "Nothing is scaled up through the stages that lead to this, so it is the value so far.";

pub(crate) fn load(query: Query, plan: &Plan, result_spill: &ResultSpill) -> Result<Arc<dyn Program>> {
    let (layout, sampled) = lay_out(&query.plan, &plan.options, plan.has_long_lists)?;
    if layout.stage_graph()? != plan.stage_graph {
        return Err(Error::refusal(
            "This node plans the query differently from the one that took it; run one version everywhere",
        ));
    }
    let stages =
        layout.steps.into_iter().zip(0..).map(|(step, stage)| Ok(Arc::new(SqlStage::new(step, stage, plan)?) as _));
    let mut stages: Vec<Arc<dyn Stage>> = stages.collect::<Result<_>>()?;
    let concluder = match layout.conclusion {
        Conclusion::Rows(ending) => {
            let no_interval = sampled.map(|route| unscaled(&route, &query.columns)).unwrap_or_default();
            Concluder::Rows(Box::new(Answerer::new(ending, plan, query.columns.clone(), no_interval, result_spill)?))
        }
        Conclusion::Groups(summit) => {
            let estimated = Estimated::new(summit, plan, query.columns.clone(), result_spill)?;
            stages.push(estimated.clone());
            Concluder::Groups(estimated)
        }
    };
    let mapper = layout.map.map(|(branch, outlet)| Mapper::new(&branch, &outlet, plan)).transpose()?;
    Ok(Arc::new(Staged { schema: query.answer_schema(), mapper, stages, concluder }))
}

/// The columns that an analyst might expect to be estimates: those that follow from an aggregate of the sampled table.
fn unscaled(route: &Route, columns: &[Column]) -> BTreeMap<String, String> {
    let mut reasons = BTreeMap::new();
    for (place, Operator { plan, .. }) in route.operators.iter().enumerate() {
        let LogicalPlan::Aggregate(node) = plan else { continue };
        let (mut lineage, keys) = (Lineage::new(&node.schema), node.schema.fields().len() - node.aggr_expr.len());
        let above = &route.operators[place + 1..];
        if above.iter().any(Operator::is_aggregate) {
            continue;
        }
        above.iter().for_each(|operator| lineage.pass(operator));
        for (column, origin) in columns.iter().zip(&lineage.columns) {
            if lineage.sources(origin).iter().any(|&source| source >= keys) {
                reasons.insert(column.name.clone(), SO_FAR.to_owned());
            }
        }
    }
    reasons
}

struct Mapper {
    route: Route,
    links: Vec<Arc<Link>>,
    paging: Paging,
    /// What stands for a block of which no row is left.
    no_rows: Page,
    partitions: u32,
    observed_ranks: u32,
}

impl Mapper {
    fn new(branch: &Branch, outlet: &Outlet, plan: &Plan) -> Result<Mapper> {
        let route = branch.route().ok_or_else(|| Error::refusal("a map has no table; please report this bug"))?;
        let (partitions, observed_ranks) = (plan.reducers, plan.observed_ranks);
        let mut no_rows = Rows::empty(branch.operators.last().map_or(&route.schema, |last| last.plan.schema()));
        no_rows.carried.extend((observed_ranks > 0).then(|| blocks(None, 0)));
        let (links, paging) =
            (Chain::new(&branch.operators)?.prepare(None)?, Paging::new(outlet, observed_ranks > 0, None)?);
        Ok(Mapper { no_rows: page_of(Vec::new(), no_rows)?, route, links, paging, partitions, observed_ranks })
    }

    fn map(&self, chunk: &Chunk) -> Result<MapOutput> {
        let (block, mut batches) = (self.route.table.read(chunk.block, &self.route.columns)?, Vec::new());
        for batch in block.batches {
            chain::pass(&self.links, batch.into(), &mut |rows| {
                batches.push(rows);
                Ok(())
            })?;
        }
        let observed = (chunk.rank < self.observed_ranks).then_some(chunk.block);
        let page = match &self.paging {
            Paging::Group(grouping) => group(grouping, &batches, observed)?,
            paging => {
                for rows in batches.iter_mut().filter(|_| self.observed_ranks > 0) {
                    rows.carried.push(blocks(observed, rows.count));
                }
                let placement =
                    Placement { partitions: self.partitions, home: HashRange::ALL, seed: mix(0, chunk.block.into()) };
                paging.page(&batches, &placement)?.unwrap_or_else(|| self.no_rows.clone())
            }
        };
        Ok(MapOutput { page, weight: self.route.table.weight(chunk.block), skipped_records: block.skipped_records })
    }
}

/// What `count` rows carry to say which block they are from, if it is observed.
fn blocks(observed: Option<BlockId>, count: usize) -> ArrayRef {
    Arc::new(observed.map_or_else(|| UInt32Array::new_null(count), |block| UInt32Array::from_value(block, count)))
}

struct Staged {
    schema: SchemaRef,
    mapper: Option<Mapper>,
    stages: Vec<Arc<dyn Stage>>,
    concluder: Concluder,
}

enum Concluder {
    Rows(Box<Answerer>),
    Groups(Arc<Estimated>),
}

impl Staged {
    fn mapper(&self) -> Result<&Mapper, Failure> {
        self.mapper.as_ref().ok_or_else(|| Failure::Permanent("this job samples no table, so it has no chunks".into()))
    }
}

impl Program for Staged {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn fetch(&self, chunk: &Chunk) -> Option<Fetch> {
        let Route { table, columns, .. } = &self.mapper.as_ref()?.route;
        table.fetch(chunk.block, columns)
    }

    fn map(&self, chunk: &Chunk) -> firstlight_compute::Result<MapOutput> {
        Ok(self.mapper()?.map(chunk)?)
    }

    fn combine(&self, pages: &[Page]) -> firstlight_compute::Result<Page> {
        match self.mapper()? {
            Mapper { paging: Paging::Group(grouping), .. } => grouping.aggregation.combine(pages),
            Mapper { no_rows, .. } if pages.is_empty() => Ok(no_rows.clone()),
            _ => Page::interleave(pages),
        }
    }

    fn stages(&self) -> &[Arc<dyn Stage>] {
        &self.stages
    }

    fn reduce(&self, pages: Pages<'_>, coverage: &Coverage) -> firstlight_compute::Result<Bytes> {
        Ok(match &self.concluder {
            Concluder::Rows(answerer) => answerer.reduce(pages, coverage),
            Concluder::Groups(estimated) => estimated.reduce(pages, coverage),
        }?)
    }

    fn finish(&self, partitions: &[Bytes], coverage: &Coverage) -> firstlight_compute::Result<ProgramAnswer> {
        Ok(match &self.concluder {
            Concluder::Rows(answerer) => answerer.finish(partitions, coverage),
            Concluder::Groups(estimated) => estimated.finish(partitions, coverage),
        }?)
    }
}
