//! An existing topic's records expire before the stream has them. The partition halts, and its operator resumes it.

use firstlight_model::stream::{Decision, Loss, StreamEntry};

use super::{Flaw, World};

impl World {
    /// The topic's own retention takes some records, perhaps even those that have not been read.
    pub(super) fn expire_log(&mut self) {
        if self.entry().definition.topic.is_some() {
            let least = self.tabled().offset.max(self.log_start);
            self.log_start = least + self.rng.index_below(self.log.len() + 1 - least as usize) as u64;
        }
    }

    /// Whether the log lacks what the sequencer or the table needs next.
    pub(super) fn has_lost_records(&self) -> bool {
        self.head.0.position.offset < self.log_start || self.untabled().iter().any(|(it, _)| self.has_expired(it))
    }

    pub(super) fn has_expired(&self, decision: &Decision) -> bool {
        decision.from.offset < self.log_start && decision.from.counts.rows() < decision.to.counts.rows()
    }

    /// `stream resume`.
    pub(super) fn accept_loss(&mut self) {
        if self.head.0.halted.is_some() {
            self.entries.push(self.entry().resuming());
        }
    }

    /// What a new sequencer does first. It has fenced the table's writers.
    pub(super) fn resume_if_due(&mut self, entry: &StreamEntry) {
        let (head, tabled) = (&self.head.0, self.tabled());
        let reached = if self.flaw == Some(Flaw::ResumesPastTheTable) { head.position } else { tabled };
        let offset = entry.offset_to_resume_at(0, head, reached, self.log_start..self.log.len() as u64);
        let Some(offset) = offset.filter(|_| entry.must_resume(head)) else { return };
        let (from, is_break) = (head.position, tabled.counts != head.position.counts);
        let decision = Decision::plain(from, from, self.clock(), entry.revision)
            .with_loss(Loss { what: String::new(), is_break }, offset);
        self.run.resumptions += 1;
        self.run.rewinds += u32::from(offset < from.offset);
        self.read_twice_until = self.read_twice_until.max(from.offset);
        self.head.0.resume(decision.clone());
        self.chunks.push((decision, Vec::new()));
        self.resume_table();
    }
}
