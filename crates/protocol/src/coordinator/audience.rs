//! Whether any client is still watching a job. One that nobody watches runs on, but behind all others.

use std::time::Duration;

use crate::Time;

/// How long a job still counts as watched after its last client has gone, which lets a client fail over or poll.
const GRACE: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Audience {
    /// When a client last followed or polled the job. `None` while one follows it.
    last_seen: Option<Time>,
}

impl Audience {
    pub(super) fn on_followers(&mut self, now: Time, followers: usize) {
        self.last_seen = (followers == 0).then(|| self.last_seen.unwrap_or(now));
    }

    pub(super) fn on_polled(&mut self, now: Time) {
        self.last_seen = self.last_seen.and(Some(now));
    }

    pub(super) fn has_gone(&self, now: Time) -> bool {
        self.last_seen.is_some_and(|last_seen| now - last_seen > GRACE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::coordinator::fixtures::at;

    #[test]
    fn the_grace_runs_from_the_last_follower_or_poll_and_a_new_follower_counts_at_once() {
        let mut audience = Audience::default();
        audience.on_followers(at(0), 1);
        audience.on_polled(at(0));
        assert!(!audience.has_gone(at(9000)));
        audience.on_followers(at(9000), 0);
        audience.on_followers(at(11_000), 0);
        assert!(!audience.has_gone(at(12_000)) && audience.has_gone(at(12_001)));
        audience.on_polled(at(13_000));
        assert!(!audience.has_gone(at(16_000)) && audience.has_gone(at(16_001)));
        audience.on_followers(at(17_000), 1);
        assert!(!audience.has_gone(at(17_000)));
    }
}
