//! The [`Program`] of a query that has stages.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use datafusion::logical_expr::LogicalPlan;
use firstlight_model::api::Column;
use firstlight_model::{Chunk, Failure, Plan, mix};

use super::answer::{Answerer, Yield};
use super::chain::{self, Chain, Link};
use super::choice::Smallness;
use super::layout::{Arrival, Branch, Outlet};
use super::outlet::Paging;
use super::placement::{Placement, page_of};
use super::stage::SqlStage;
use super::top::lay_out;
use crate::output::Output;
use crate::sql::error::{Error, Result};
use crate::sql::json;
use crate::sql::language::Query;
use crate::sql::lineage::Lineage;
use crate::sql::operators::{Operator, Rows};
use crate::sql::program::{Destination, exact};
use crate::sql::route::Route;
use crate::{Finished, HashRange, Mapped, Page, Pages, Program, Reach, Stage};

const SO_FAR: &str =
    "The query runs in several stages, through which nothing is scaled up, so this is the value so far.";

pub(in crate::sql) fn load(query: Query, plan: &Plan) -> Result<Arc<dyn Program>> {
    let (layout, sampled) = lay_out(&query.plan, &plan.options)?;
    if layout.wiring()? != plan.wiring {
        return Err(Error::refusal(
            "This node plans the query differently from the one that took it; run one version everywhere",
        ));
    }
    let stages = layout.steps.into_iter().zip(0..).map(|(step, stage)| {
        Ok(Arc::new(SqlStage::new(step, plan.wiring.inputs(stage), Smallness::of(&plan.options))?) as Arc<dyn Stage>)
    });
    Ok(Arc::new(Staged {
        stages: stages.collect::<Result<_>>()?,
        mapper: layout.map.map(|(branch, outlet)| Mapper::new(&branch, &outlet, plan.reducers)).transpose()?,
        answerer: Answerer::new(layout.ending, plan.reducers)?,
        no_interval: sampled.map(|route| unscaled(&route, &query.columns)).unwrap_or_default(),
        columns: query.columns,
        destination: Output::of(plan).map(|output| (output, plan.options.output_format)),
        receipt: plan.options.receipt,
    }))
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
}

impl Mapper {
    fn new(branch: &Branch, outlet: &Outlet, partitions: u32) -> Result<Mapper> {
        let route = branch.route().ok_or_else(|| Error::refusal("a map has no table; please report this bug"))?;
        let schema = branch.operators.last().map_or(&route.schema, |last| last.plan.schema());
        let (links, paging) = (Chain::new(&branch.operators)?.prepare(None)?, Paging::new(outlet, None)?);
        Ok(Mapper { no_rows: page_of(Vec::new(), Rows::empty(schema))?, route, links, paging, partitions })
    }

    fn map(&self, chunk: &Chunk) -> Result<Mapped> {
        let (block, mut batches) = (self.route.table.read(chunk.block, &self.route.columns)?, Vec::new());
        for batch in block.batches {
            chain::pass(&self.links, batch.into(), &mut |rows| {
                batches.push(rows);
                Ok(())
            })?;
        }
        let placement =
            Placement { partitions: self.partitions, home: HashRange::ALL, seed: mix(0, chunk.block.into()) };
        let page = self.paging.page(&batches, &placement)?.unwrap_or_else(|| self.no_rows.clone());
        Ok(Mapped { page, weight: self.route.table.weight(chunk.block), skipped_records: block.skipped_records })
    }
}

struct Staged {
    columns: Vec<Column>,
    destination: Destination,
    mapper: Option<Mapper>,
    stages: Vec<Arc<dyn Stage>>,
    answerer: Answerer,
    no_interval: BTreeMap<String, String>,
    receipt: bool,
}

impl Staged {
    fn mapper(&self) -> Result<&Mapper, Failure> {
        self.mapper.as_ref().ok_or_else(|| Failure::Permanent("this job samples no table, so it has no chunks".into()))
    }

    fn answer(&self, yields: Vec<Yield>, reach: &Reach) -> Result<Finished> {
        if yields.iter().any(|it| it.part.is_some()) {
            let row_count = yields.iter().map(|it| it.listing.offered as u64).sum();
            return Ok(Finished::written(row_count, yields.into_iter().filter_map(|it| it.part).collect()));
        }
        let shown = self.answerer.merge(&yields, reach.complete)?;
        if reach.complete {
            return exact(&self.columns, &shown, &self.destination);
        }
        let rows = json::rows(&self.columns, &shown.rows)?;
        Ok(Finished {
            intervals: Some(json::intervals(&[], shown.rows.count)?),
            no_interval: self.no_interval.clone(),
            unscaled_rows: self.receipt.then(|| rows.clone()),
            ..Finished::plain(shown.row_count as u64, rows)
        })
    }
}

impl Program for Staged {
    fn columns(&self) -> Vec<Column> {
        self.columns.clone()
    }

    fn map(&self, chunk: &Chunk) -> crate::Result<Mapped> {
        Ok(self.mapper()?.map(chunk)?)
    }

    fn combine(&self, pages: &[Page]) -> crate::Result<Page> {
        match self.mapper()? {
            Mapper { paging: Paging::Group(grouping), .. } => grouping.aggregation.combine(pages),
            Mapper { no_rows, .. } if pages.is_empty() => Ok(no_rows.clone()),
            _ => Page::interleave(pages),
        }
    }

    fn stages(&self) -> &[Arc<dyn Stage>] {
        &self.stages
    }

    fn reduce(&self, pages: Pages<'_>, reach: &Reach) -> crate::Result<Bytes> {
        let made = match &self.destination {
            Some(to) if reach.complete && self.answerer.ending.arrival == Arrival::Ranged => {
                self.answerer.write(pages, &self.columns, to)?
            }
            _ => self.answerer.list(pages, reach.complete)?,
        };
        let bytes = postcard::to_stdvec(&made);
        bytes.map(Bytes::from).map_err(|error| Failure::Permanent(format!("could not encode an answer: {error}")))
    }

    fn finish(&self, partitions: &[Bytes], reach: &Reach) -> crate::Result<Finished> {
        let yields = partitions.iter().map(|bytes| postcard::from_bytes(bytes)).collect::<Result<_, _>>();
        let yields = yields.map_err(|error| Failure::Transient(format!("a reducer's answer is damaged: {error}")))?;
        Ok(self.answer(yields, reach)?)
    }
}
