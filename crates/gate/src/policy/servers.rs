//! Which of a service's servers gets an attempt: each in turn, leaving out those that seem to be down.

use std::time::Duration;

use crate::Time;

/// How long a server that seems to be down is left out, before it is tried again.
const EXCLUSION: Duration = Duration::from_secs(10);

pub(super) struct Servers {
    servers: Vec<Server>,
    last_chosen: usize,
}

#[derive(Clone, Default)]
struct Server {
    excluded_until: Time,
    answered_at: Time,
}

impl Servers {
    pub(super) fn new(count: usize) -> Servers {
        Servers { servers: vec![Server::default(); count], last_chosen: 0 }
    }

    /// The next server that is up, after `previous` if the request has been sent before. If none is up, any will do.
    pub(super) fn choose(&mut self, now: Time, previous: Option<usize>) -> usize {
        let (count, after) = (self.servers.len(), previous.unwrap_or(self.last_chosen));
        let mut in_turn = (1..=count).map(|step| (after + step) % count);
        let chosen = in_turn.find(|&server| self.is_up(now, server)).unwrap_or((after + 1) % count);
        if previous.is_none() {
            self.last_chosen = chosen;
        }
        chosen
    }

    /// Whether `server` is down, and another is not.
    pub(super) fn has_replacement(&self, now: Time, server: usize) -> bool {
        !self.is_up(now, server) && (0..self.servers.len()).any(|other| self.is_up(now, other))
    }

    pub(super) fn on_answer(&mut self, now: Time, server: usize) {
        self.servers[server] = Server { excluded_until: now, answered_at: now };
    }

    pub(super) fn exclude(&mut self, now: Time, server: usize) {
        self.servers[server].excluded_until = now + EXCLUSION;
    }

    /// Excludes a server unless it has answered something after `since`, which shows that only one request is stuck.
    pub(super) fn exclude_if_silent(&mut self, now: Time, server: usize, since: Time) {
        if self.servers[server].answered_at <= since {
            self.exclude(now, server);
        }
    }

    fn is_up(&self, now: Time, server: usize) -> bool {
        now >= self.servers[server].excluded_until
    }
}
