//! Reads the plans of format 4, which had two layouts and no header to tell them apart.
//!
//! In the first, a [`Plan`] ended before its digest. The second appended three fields, and marked a job's plan with a byte.

use firstlight_model::stored::{self, RecordReader};
use firstlight_model::{Failure, JobId, Plan};

use super::jobs::PlanRecord;

const SECOND_LAYOUT: u8 = 0xff;

/// The number of the variant [`PlanRecord::Planned`].
const PLANNED: u8 = 0;

/// Decodes the value of `plans/JOB`. Also gives the schema that follows the record, which may be empty.
pub(super) fn plan_record(bytes: &[u8]) -> Result<(PlanRecord, &[u8]), Failure> {
    match (bytes, bytes.split_last_chunk()) {
        ([SECOND_LAYOUT, rest @ ..], _) => {
            let mut reader = RecordReader::open(rest)?;
            Ok((reader.take()?, reader.rest()))
        }
        (_, Some(([PLANNED, build_and_plan @ ..], &request))) => {
            let mut reader = RecordReader::open(build_and_plan)?;
            Ok((PlanRecord::Planned { build: reader.take()?, plan: Box::new(last_plan(reader)?), request }, &[]))
        }
        _ => Ok((stored::decode(bytes)?, &[])),
    }
}

/// Decodes the value of `outputs/RANDOM`.
pub(super) fn output_intent(mut reader: RecordReader) -> Result<(JobId, Plan), Failure> {
    Ok((reader.take()?, last_plan(reader)?))
}

/// Decodes a plan of either layout, which ends its record.
fn last_plan(reader: RecordReader) -> Result<Plan, Failure> {
    let mut reader = reader.in_first_layout();
    let mut plan: Plan = reader.take()?;
    plan.digest = reader.take_appended()?.unwrap_or_default();
    plan.whole_weight = reader.take_appended()?.unwrap_or_default();
    plan.branches = reader.take_appended()?.unwrap_or_default();
    reader.finish(plan)
}
