//! Evaluates one partition at a cut: merges the cut's new slices into the state, and computes the partial result.
//!
//! Invariant: the state that is evaluated holds exactly the chunks of the cut. The data's own labels must show it.

use std::sync::Arc;

use bytes::Bytes;
use firstlight_compute::runs::{Purpose, Run, RunSet, RunStore};
use firstlight_compute::{HashRange, Program, Result};
use firstlight_protocol::Commit;

use super::data::{Data, snapshot_of};
use super::program::YieldingProgram;
use super::scope::JobScope;
use crate::jobs::job::coverage_of;
use crate::scheduler::Priority;

/// Returns the partition's new state and its partial result, which is empty if the job does not answer here.
///
/// `pieces` are the state at the previous cut, and then the slices that `commit` adds to it.
pub(super) async fn evaluate(scope: &Arc<JobScope>, commit: Commit, pieces: Vec<Data>) -> Result<(Data, Bytes)> {
    let job = &scope.job;
    let change = scope.last_results.change(&scope.run_store, &pieces)?.filter(|_| !commit.complete);
    let panes = commit.window_close.as_ref().map(|_| scope.last_panes.take(&pieces)).transpose()?;
    let state = gather(&scope.run_store, &commit, pieces)?;
    let state_bytes = snapshot_of(&state, &commit.cut.label())?.bytes();
    // The stages read the state themselves, and the last of them gives the partial result.
    if job.spec.runs_stages_at(&commit) {
        return Ok((state, Bytes::new()));
    }
    // However small the state is, a user's code may take any time over it.
    let priority = if scope.is_user_code() { Priority::Answer(job.id) } else { scope.priority_for(state_bytes) };
    let program = YieldingProgram::load(scope).await?;
    let answers = job.answers_at(&commit);
    let (run_store, last_results) = (scope.run_store.clone(), scope.last_results.clone());
    let last_panes = scope.last_panes.clone();

    let _permit = if commit.complete { scope.last_evaluations.acquire().await.ok() } else { None };
    let task = move || {
        if let Some((mut panes, added)) = panes {
            let added = added.read(HashRange::ALL, &program);
            let partial_result = program.reduce_windows(&mut panes, added, &coverage_of(&commit))?;
            return Ok((last_panes.state_of(&run_store, state.label(), panes)?, partial_result));
        }
        if !answers {
            state.compact(&program)?;
            return Ok((state, Bytes::new()));
        }
        let coverage = coverage_of(&commit);
        let program = program.at(&coverage);
        // Keeping the merged pages makes the next cut cheaper, but after the last cut there is none.
        if commit.complete {
            return Ok((state.clone(), program.reduce(state.snapshot().read(HashRange::ALL, &program), &coverage)?));
        }
        let (state, result) = match change {
            Some(change) => change.reduce(state, &run_store, &program, &coverage)?,
            None => (state, None),
        };
        let result = result.map_or_else(|| program.reduce_early(state.read_and_compact(&program).1, &coverage), Ok)?;
        last_results.remember(&state, &result);
        Ok((state, result.bytes))
    };
    scope.pool().run_task(priority, scope.account(), task).await
}

/// Puts all of `pieces` under one label, without merging their runs.
fn gather(run_store: &RunStore, commit: &Commit, pieces: Vec<Data>) -> Result<Data> {
    let state = RunSet::new(run_store, Purpose::Reducing);
    // The old state has by far the longest label, which each later piece would have to rewrite. So it is added last.
    pieces.into_iter().rev().try_for_each(|piece| state.absorb(&piece.snapshot()))?;
    if let Some(close) = &commit.window_close {
        // The chunks of the base add nothing to the windows that are still open, so a rebuilt partition is not given
        // them. An empty run stands for them, which makes its label the cut's.
        let empty = Run::write(run_store, Purpose::Reducing, [])?;
        state.add(&close.base.cut.label().minus(&state.label()), empty)?;
    }
    Ok(Arc::new(state))
}
