//! The order of the jobs that are not in the foreground.
//!
//! Work that a job's next answer waits for goes first, by earliest deadline (EDF), but leaves a quarter of the time to
//! the rest. Being late gives a job no claim to anything else, such as further mapping.
//!
//! In the remaining time users get equal shares, however many jobs each runs. Within a user's
//! time, the job with the least work left goes first (SRPT), which minimises the mean wait for an exact answer. That
//! alone would starve long jobs, and stop their refreshes. So a part of the time is for *ageing*: it goes to the job
//! that has waited longest.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use firstlight_model::JobId;

use super::demand::{BackgroundPlace, Due, Tenant};
use super::shares::{Credit, FairQueue};

/// Upkeep gets one part of the time for this many of each user's, and so do all the unwatched jobs together.
const USER_WEIGHT: u32 = 15;

/// Ageing gets one part of a user's time for this many that go to the least work left.
const LEAST_LEFT_WEIGHT: u32 = 3;

/// The fair shares get one part of the time for this many that go by deadline.
const DEADLINE_WEIGHT: u32 = 3;

/// Why a background job was chosen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Choice {
    LeastLeft,
    Ageing,
    /// The background has so little time that its jobs take turns.
    InTurn,
    /// The job's next answer is the first that is due. Only work that this answer needs may run.
    Deadline,
}

pub(crate) struct Background {
    due: BTreeSet<(Due, JobId)>,
    owed_to_tenants: Credit,
    tenants: FairQueue<Tenant>,
    jobs_of: BTreeMap<Tenant, TenantJobs>,
}

/// One tenant's waiting jobs, in two orders.
#[derive(Default)]
struct TenantJobs {
    by_work_left: BTreeSet<(Duration, JobId)>,
    by_last_dispatch: BTreeSet<(u64, JobId)>,
    owed_to_ageing: Credit,
}

impl Background {
    pub(crate) fn new() -> Background {
        Background {
            due: BTreeSet::new(),
            owed_to_tenants: Credit::default(),
            tenants: FairQueue::new(),
            jobs_of: BTreeMap::new(),
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.tenants.is_empty()
    }

    pub(crate) fn has_pressing_answer(&self) -> bool {
        self.due.iter().any(|(due, _)| due.is_pressing)
    }

    pub(crate) fn insert(&mut self, job: JobId, place: &BackgroundPlace) {
        let jobs = self.jobs_of.entry(place.tenant.clone()).or_default();
        jobs.by_work_left.insert((place.work_left, job));
        jobs.by_last_dispatch.insert((place.last_dispatch, job));
        self.tenants.join(&place.tenant);
        self.due.extend(place.due.map(|due| (due, job)));
    }

    pub(crate) fn remove(&mut self, job: JobId, place: &BackgroundPlace) {
        let Some(jobs) = self.jobs_of.get_mut(&place.tenant) else { return };
        jobs.by_work_left.remove(&(place.work_left, job));
        jobs.by_last_dispatch.remove(&(place.last_dispatch, job));
        if jobs.by_work_left.is_empty() {
            self.tenants.leave(&place.tenant);
        }
        if let Some(due) = place.due {
            self.due.remove(&(due, job));
        }
    }

    /// The job to run. While the background `is_squeezed` into its least share, that is all needed for refreshes.
    pub(crate) fn next(&mut self, is_squeezed: bool) -> Option<(JobId, Choice)> {
        if let Some(&(_, job)) = self.due.first().filter(|_| !self.owed_to_tenants.is_positive()) {
            return Some((job, Choice::Deadline));
        }
        let jobs = self.jobs_of.get(&self.tenants.next()?)?;
        let &(_, longest_waiting) = jobs.by_last_dispatch.first()?;
        let &(_, least_left) = jobs.by_work_left.first()?;
        Some(if is_squeezed {
            (longest_waiting, Choice::InTurn)
        } else if jobs.owed_to_ageing.is_positive() {
            (longest_waiting, Choice::Ageing)
        } else {
            (least_left, Choice::LeastLeft)
        })
    }

    pub(crate) fn charge(&mut self, tenant: &Tenant, choice: Choice, took: Duration) {
        if choice == Choice::Deadline {
            return self.owed_to_tenants.earn(took / DEADLINE_WEIGHT);
        }
        let is_beside_deadlines = self.owed_to_tenants.is_positive();
        if is_beside_deadlines {
            self.owed_to_tenants.spend(took);
        }
        let weight = match tenant {
            Tenant::User(_) | Tenant::BriefUpkeep => 1,
            // Upkeep never goes by deadline, so its part must not shrink with the time that is left for the shares.
            Tenant::Upkeep if is_beside_deadlines => USER_WEIGHT / (DEADLINE_WEIGHT + 1),
            _ => USER_WEIGHT,
        };
        self.tenants.charge(tenant, took * weight);
        let Some(jobs) = self.jobs_of.get_mut(tenant) else { return };
        match choice {
            Choice::LeastLeft => jobs.owed_to_ageing.earn(took / LEAST_LEFT_WEIGHT),
            Choice::Ageing => jobs.owed_to_ageing.spend(took),
            Choice::InTurn | Choice::Deadline => {}
        }
    }
}
