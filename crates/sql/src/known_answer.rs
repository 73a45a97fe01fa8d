//! Plans a query whose exact answer an earlier job has left as a job with no chunks, whose plan holds that answer.
//!
//! It is a job like any other, with its own id, cancel and checks of its tables, and any node can finish it from the plan.
//!
//! Invariant: an answer's name covers the optimised plan, the names of its columns, and the version of each table.

use firstlight_compute::ArrowRows;
use firstlight_compute::memos::MemoName;
use firstlight_model::{Options, Plan};

use crate::Request;
use crate::error::Result;
use crate::language::{Query, Tables};
use crate::operators::naming::{name_of_environment, name_of_plan};
use crate::planning::sizing::base_plan;

/// Looks up the exact answer that has a name.
pub type FindAnswer<'a> = &'a dyn Fn(MemoName) -> Option<ArrowRows>;

/// Whether a job with these options, as its user gave them, asks for nothing but its exact answer's rows. One that says how
/// it is to run wants to be run.
pub fn may_reuse_answer(options: &Options) -> bool {
    let Options { every, time_zone, blocking, output_format, .. } = *options;
    *options == Options { every, time_zone, blocking, output_format, ..Options::default() }
}

/// `None` if the answer is not to be kept. That of a table with bad records also counts those.
pub(crate) fn name_of(request: &Request, query: &Query, tables: &Tables) -> Result<Option<MemoName>> {
    let skips_records = tables.values().any(|table| table.definition().skip_bad_records);
    if query.window_call.is_some() || query.mentioned.is_empty() || skips_records {
        return Ok(None);
    }
    let environment = name_of_environment(request.edition, request.options.time_zone);
    let columns = Vec::from_iter(query.columns.iter().map(|column| &column.name));
    Ok(name_of_plan(&query.plan)?.map(|plan| MemoName::of((plan, environment, columns, request.options.blocking))))
}

/// The plan of a job that answers with `rows`.
pub(crate) fn plan(request: &Request, query: &Query, tables: &Tables, rows: &ArrowRows) -> Plan {
    Plan { known_answer: Some(rows.bytes().clone()), ..base_plan(request, query, tables, None, &[]) }
}
