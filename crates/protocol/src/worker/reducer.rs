//! One partition's state, and how it reaches each cut.
//!
//! Invariant: `label` is exactly what the folded state stands for, and lies within a stored cut. [`Reducer::fold`] is
//! the only way in, and takes a piece only if the cut has all of it and the state has none of it (rule 1). The state
//! is evaluated only when nothing of the cut is missing (rule 2).
//!
//! A chunk's output is the same wherever and whenever it was made, so it does not matter where a piece comes from.
//! Rebuilding a lost partition is therefore the ordinary path, with more places to look: a checkpoint, then the
//! parcels that nodes have retained, and last the coordinator, which has what remains mapped again.
//!
//! A continuous job's base is one more such source, and costs nothing: its chunks add nothing to any open window.
//!
//! A user's code, or a bug in an operator, may break that premise. So every piece carries the digests of the attempts
//! that made it, and the state is evaluated only if they add up to the digest that was stored with the cut.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use firstlight_model::{Label, Span};

use super::checkpoints::CheckpointSchedule;
use super::search::Search;
use super::{FetchSource, Piece, WorkerAction};
use crate::health::peers::NARROW_NODES_MAX;
use crate::{Assignment, Base, Commit, Digest, Health, JobSpec, ParcelId, RebuildReport, ReduceTask, Time};

const RETRY_PAUSE: Duration = Duration::from_millis(100);

pub(super) struct Reducer<D> {
    reduce_task: ReduceTask,
    label: Label,
    digest: Digest,
    /// The folded state, as pieces that the next evaluation will merge.
    folded: Vec<D>,
    /// In a continuous job, those that were folded since the last evaluation, with their labels.
    unmerged: Vec<Piece<D>>,
    /// Slices whose chunks are not yet committed.
    tentative: BTreeMap<ParcelId, Piece<D>>,
    /// Pieces that were fetched for a rebuild.
    found: Vec<Piece<D>>,
    /// The cut being reached or answered for.
    seq: u64,
    /// Whether stages are run at that cut.
    staged: bool,
    /// What that cut has, and the state does not.
    missing: Label,
    phase: Phase,
    checkpoints: CheckpointSchedule<D>,
    /// What a program's state was when its rebuild stopped waiting for a holder. If the chunks that are mapped again then
    /// differ, the rebuild goes back to this.
    fallback: Option<Piece<usize>>,
    /// Whether it has gone back. From then on it waits for every holder.
    has_differed: bool,
    /// The size of the state, when it was last evaluated.
    pub(super) bytes: u64,
}

enum Phase {
    /// Nothing has been done about the cut.
    Behind,
    /// Looking for saved state.
    Searching(Search),
    /// Waiting for chunks to be mapped again.
    Lacking,
    /// The state has every chunk of the cut, but some of them differ from those that were committed.
    Mismatched,
    Evaluating,
    /// The state is at the cut, and the partial result is to come from the job's stages.
    Merged,
    /// The partial result is to be sent at `send_at`, or has been.
    Evaluated {
        bytes: Bytes,
        send_at: Option<Time>,
    },
}

impl<D: Clone> Reducer<D> {
    pub(super) fn new(reduce_task: ReduceTask) -> Self {
        Reducer {
            reduce_task,
            label: Label::default(),
            digest: Digest::default(),
            folded: Vec::new(),
            unmerged: Vec::new(),
            tentative: BTreeMap::new(),
            found: Vec::new(),
            seq: 0,
            staged: false,
            missing: Label::default(),
            phase: Phase::Behind,
            checkpoints: CheckpointSchedule::new(),
            fallback: None,
            has_differed: false,
            bytes: 0,
        }
    }

    /// Holds a slice until a cut includes it. A slice that overlaps the state can never be folded, so it is dropped.
    pub(super) fn hold(&mut self, parcel: ParcelId, piece: Piece<D>) {
        if self.label.intersection(&piece.label).is_empty() {
            self.tentative.insert(parcel, piece);
        }
    }

    pub(super) fn on_fetched(&mut self, now: Time, source: FetchSource, found: Option<Piece<D>>) {
        self.found.extend(found);
        if let Phase::Searching(search) = &mut self.phase
            && search.awaited.remove(&source)
        {
            search.replies.push(now - search.since);
        }
    }

    pub(super) fn on_evaluated(&mut self, state: D, bytes: Bytes) {
        self.folded = vec![state];
        self.phase = if self.staged { Phase::Merged } else { Phase::Evaluated { bytes, send_at: Some(Time::ZERO) } };
    }

    /// The state, if stages may read it as that of cut `seq`.
    pub(super) fn merged_at(&self, seq: u64) -> Option<&[D]> {
        (self.seq == seq && matches!(self.phase, Phase::Merged | Phase::Evaluated { .. })).then_some(&self.folded)
    }

    /// The state, unless it is between two cuts.
    pub(super) fn state(&self) -> Option<Piece<D>> {
        let [data] = self.merged_at(self.seq)? else { return None };
        Some(Piece { label: self.label.clone(), digest: self.digest, data: data.clone() })
    }

    pub(super) fn held(&self) -> impl Iterator<Item = &D> {
        self.folded.iter().chain(self.tentative.values().map(|piece| &piece.data))
    }

    pub(super) fn on_last_stage(&mut self, seq: Option<u64>, bytes: Bytes) {
        if seq == Some(self.seq) {
            self.phase = Phase::Evaluated { bytes, send_at: Some(Time::ZERO) };
        }
    }

    pub(super) fn resend_partial_result(&mut self) {
        self.send_partial_result_at(Time::ZERO);
    }

    pub(super) fn retry_partial_result(&mut self, now: Time) {
        self.send_partial_result_at(now + RETRY_PAUSE);
    }

    pub(super) fn on_checkpointed(&mut self, written: bool) {
        self.checkpoints.on_checkpointed(written);
    }

    pub(super) fn holds_another_attempt(&self) -> bool {
        matches!(self.phase, Phase::Mismatched)
    }

    pub(super) fn report(&self) -> Option<RebuildReport> {
        match self.phase {
            Phase::Searching(_) => Some(RebuildReport { reduce_task: self.reduce_task, lacking: None }),
            Phase::Lacking => {
                Some(RebuildReport { reduce_task: self.reduce_task, lacking: Some(self.missing.clone()) })
            }
            _ => None,
        }
    }

    /// Moves toward the cut in `assignment`. Returns whether the coordinator should hear of it at once.
    /// `map_time` is what this node has spent on the job's chunks.
    pub(super) fn poll(
        &mut self,
        now: Time,
        spec: &JobSpec,
        assignment: &Assignment,
        health: &Health,
        map_time: Duration,
        actions: &mut Vec<WorkerAction<D>>,
    ) -> bool {
        let Some(commit) = assignment.commit.as_ref().filter(|commit| commit.seq > 0) else { return false };
        // `Evaluate` has handed the state to the driver, so nothing can be folded in until the driver returns it.
        if matches!(self.phase, Phase::Evaluating) {
            return false;
        }
        if commit.seq > self.seq {
            self.seq = commit.seq;
            self.missing = commit.cut.label().minus(&self.label);
            self.staged = spec.runs_stages_at(commit);
            // A rebuild that is under way carries on toward the new cut.
            if matches!(self.phase, Phase::Merged | Phase::Evaluated { .. }) {
                self.phase = Phase::Behind;
            }
        }
        self.fold_what_fits(commit);
        self.fall_back_if_mismatched(commit);
        // A checkpoint may already include the base, so the base is added only after looking for one.
        if let Some(window_close) = commit.window_close.as_ref().filter(|_| !self.awaits_checkpoint()) {
            self.reach_base(&window_close.base, commit);
        }
        let is_wide = assignment.width as usize > NARROW_NODES_MAX && spec.continuous.is_none();
        // Checkpoints shorten the gap in estimates after a loss. A blocking job has no estimates, so it takes none.
        if !commit.complete
            && !spec.blocking
            && self.checkpoints.is_due(now, is_wide.then_some(map_time))
            && let Some(state) = self.state()
        {
            actions.push(self.checkpoints.begin(now, self.reduce_task, spec.reducers, map_time, state));
        }

        let is_most_missing = matches!(self.phase, Phase::Searching(_)) && self.missing.len() > self.label.len();
        // A continuous job's base rewrites its state, so it has no fallback.
        let is_patient = self.has_differed || spec.blocking || spec.is_program && spec.continuous.is_some();
        match &mut self.phase {
            Phase::Evaluated { bytes, send_at } => {
                if send_at.take_if(|at| *at <= now).is_some() {
                    actions.push(WorkerAction::PartialResult {
                        to: assignment.coordinator,
                        reduce_task: self.reduce_task,
                        seq: self.seq,
                        bytes: bytes.clone(),
                    });
                }
                false
            }
            Phase::Merged => false,
            // Rule 2: the state is evaluated only when nothing of the cut is missing, and the digests agree.
            _ if self.missing.is_empty() && spec.compares_digests && self.digest != commit.totals.digest => {
                self.phase = Phase::Mismatched;
                true
            }
            _ if self.missing.is_empty() => {
                let was_rebuilding = self.report().is_some();
                self.phase = Phase::Evaluating;
                self.unmerged.clear();
                let pieces = std::mem::take(&mut self.folded);
                actions.push(WorkerAction::Evaluate { reduce_task: self.reduce_task, commit: commit.clone(), pieces });
                was_rebuilding
            }
            // Chunks are missing. Try the checkpoint, then retained parcels, and last ask for a recompute.
            Phase::Behind if self.label.is_empty() => self.search(now, false, [FetchSource::Checkpoint], actions),
            Phase::Searching(search)
                if !search.is_over(now, is_patient, assignment, health, is_most_missing)
                    && !search.is_over_in_sample(now, spec, assignment) =>
            {
                false
            }
            Phase::Behind | Phase::Searching(Search { among_shuffle_holders: false, .. }) => self.search(
                now,
                true,
                assignment.shuffle_holders.iter().map(|&node| FetchSource::Retained(node)),
                actions,
            ),
            // Asking for the same chunks again could hang: the coordinator may take that for the request it has just served.
            Phase::Searching(search) if self.has_differed => {
                let is_awaited = |&node: &_| search.awaited.contains(&FetchSource::Retained(node));
                if assignment.shuffle_holders.iter().any(is_awaited) {
                    return false;
                }
                self.phase = Phase::Mismatched;
                true
            }
            Phase::Searching(search) => {
                if spec.is_program && !is_patient && !search.awaited.is_empty() {
                    self.fallback =
                        Some(Piece { label: self.label.clone(), digest: self.digest, data: self.folded.len() });
                }
                self.phase = Phase::Lacking;
                true
            }
            Phase::Lacking | Phase::Mismatched | Phase::Evaluating => false,
        }
    }

    fn fall_back_if_mismatched(&mut self, commit: &Commit) {
        let Some(fallback) = self.fallback.take_if(|_| self.missing.is_empty()) else { return };
        if self.digest != commit.totals.digest {
            (self.label, self.digest) = (fallback.label, fallback.digest);
            self.folded.truncate(fallback.data);
            self.missing = commit.cut.label().minus(&self.label);
            self.checkpoints.start_over();
            (self.phase, self.has_differed) = (Phase::Behind, true);
        }
    }

    fn awaits_checkpoint(&self) -> bool {
        match &self.phase {
            Phase::Behind => self.label.is_empty(),
            Phase::Searching(search) => search.awaited.contains(&FetchSource::Checkpoint),
            _ => false,
        }
    }

    /// Takes the base as a piece. State that has only part of it is dropped, since digests cannot be split. What lies
    /// past the base is folded again, for a recompute is delivered only once.
    fn reach_base(&mut self, base: &Base, commit: &Commit) {
        let label = base.cut.label();
        if self.label.covers(&label) {
            return;
        }
        (self.label, self.digest) = match self.label.join(&label) {
            Ok(joined) => (joined, self.digest + base.digest),
            Err(_) => {
                self.folded.clear();
                self.found = std::mem::take(&mut self.unmerged);
                (label, base.digest)
            }
        };
        self.missing = commit.cut.label().minus(&self.label);
        self.checkpoints.start_over();
        self.fold_what_fits(commit);
    }

    fn fold_what_fits(&mut self, commit: &Commit) {
        let found = std::mem::take(&mut self.found);
        if self.missing.is_empty() {
            return;
        }
        // The parcels that the cut names go first: part of an abandoned attempt could otherwise get in their way.
        let mut tentative = std::mem::take(&mut self.tentative);
        let named = commit.parcels.iter().filter_map(|parcel| tentative.get(parcel));
        // What is mapped again has already differed once, so it must not take the place of what a holder may yet send.
        let takes_any = !(self.has_differed && matches!(self.phase, Phase::Searching(_)));
        self.fold(
            found.iter().chain(named).chain(tentative.values().filter(|_| takes_any)),
            commit.window_close.is_some(),
        );
        // A slice that overlaps the state can never be folded.
        tentative.retain(|_, piece| self.label.intersection(&piece.label).is_empty());
        self.tentative = tentative;
    }

    /// Takes each piece that is wholly missing. The labels are rewritten once, as a cut may add a thousand pieces.
    fn fold<'a>(&mut self, pieces: impl Iterator<Item = &'a Piece<D>>, is_continuous: bool)
    where
        D: 'a,
    {
        let (digest_before, folded_before) = (self.digest, self.folded.len());
        let mut taken = BTreeSet::<Span>::new();
        for piece @ Piece { label, digest, data } in pieces {
            // Rule 1: all of the piece is in the cut, and none is in the state or in a piece that was just taken.
            if self.missing.covers(label) && !label.spans().iter().any(|span| overlaps(&taken, span)) {
                taken.extend(label.spans());
                self.digest += digest;
                self.folded.push(data.clone());
                self.unmerged.extend(is_continuous.then(|| piece.clone()));
            }
        }
        if !taken.is_empty() {
            let gained: Label = taken.into_iter().collect();
            self.label = self.label.join(&gained).expect("what is missing is not in the state");
            self.missing = self.missing.minus(&gained);
            self.checkpoints.on_folded(&gained, self.digest - digest_before, &self.folded[folded_before..]);
        }
    }

    fn search(
        &mut self,
        now: Time,
        among_shuffle_holders: bool,
        sources: impl IntoIterator<Item = FetchSource>,
        actions: &mut Vec<WorkerAction<D>>,
    ) -> bool {
        let awaited: BTreeSet<FetchSource> = sources.into_iter().collect();
        let fetch =
            |&source| WorkerAction::Fetch { reduce_task: self.reduce_task, source, wanted: self.missing.clone() };
        actions.extend(awaited.iter().map(fetch));
        self.phase = Phase::Searching(Search { since: now, among_shuffle_holders, awaited, replies: Vec::new() });
        true
    }

    fn send_partial_result_at(&mut self, at: Time) {
        if let Phase::Evaluated { send_at, .. } = &mut self.phase {
            *send_at = Some(at);
        }
    }
}

/// Whether `span` shares a chunk with any of `disjoint`. Only the last of them that starts before its end can.
fn overlaps(disjoint: &BTreeSet<Span>, span: &Span) -> bool {
    let last = disjoint.range(..Span { map: span.map, start: span.end, end: 0 }).next_back();
    last.is_some_and(|last| last.map == span.map && last.end > span.start)
}

#[cfg(test)]
mod tests;
