//! Morsel-driven parallelism inside one task: the node's other threads help it through a list of items.
//!
//! The task works through the list itself, and each helper joins in whenever the scheduler gives it a thread. So the task
//! never waits for a helper to start, and on a busy node it simply does all the work.
//!
//! Invariant: the outcome is that of doing the items one after another, and the task is charged for the results.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::mpsc::{Sender, channel};
use std::sync::{Arc, Weak};
use std::time::Duration;

use firstlight_model::Failure;
use parking_lot::Mutex;

use super::task::{self, Pause, check};
use super::{Account, check_while_waiting};
use crate::error::Result;

/// A task that has waited so long for a helper gives up its thread, which that helper may need.
const WAIT_WITH_THREAD: Duration = Duration::from_millis(10);

/// The work of one helper, which is given its own thread's yield point.
pub type Help = Box<dyn FnOnce(Pause) + Send>;

/// How many helpers a task may have, and how one is queued.
#[derive(Clone)]
pub(super) struct Helpers(usize, Arc<dyn Fn(Help) + Send + Sync>);

impl Account {
    /// Lets this account's tasks `queue` work for at `most` so many other threads.
    pub fn helped_by(self, most: usize, queue: impl Fn(Help) + Send + Sync + 'static) -> Account {
        self.charges.helpers.get_or_init(|| Helpers(most, Arc::new(queue)));
        self
    }
}

/// The items that nobody has taken yet, and how many have been.
struct WorkList<I>(Mutex<(Option<I>, usize)>);

impl<I: Iterator> WorkList<I> {
    fn take(&self) -> Option<(usize, I::Item)> {
        let (items, taken) = &mut *self.0.lock();
        let item = items.as_mut()?.next()?;
        *taken += 1;
        Some((*taken - 1, item))
    }

    /// Drops the items that are left. Returns how many were taken.
    fn close(&self) -> usize {
        let (items, taken) = &mut *self.0.lock();
        *items = None;
        *taken
    }
}

/// An item's number, and its result with the bytes that this holds, unless the helper panicked or was stopped.
type Report<R> = (usize, std::thread::Result<Result<(R, isize)>>);

/// The result of `work` on each of the `items`, in their order, or else the error of the first that fails.
pub fn in_parallel<I, T, E>(
    items: I,
    work: impl Fn(I::Item) -> std::result::Result<T, E> + Send + Sync + 'static,
) -> std::result::Result<Vec<T>, E>
where
    I: Iterator + Send + 'static,
    T: Send + 'static,
    E: From<Failure> + Send + 'static,
{
    let (account, count) = (task::current().map(|(account, _)| account), items.size_hint().0);
    let helpers = account.as_ref().and_then(|account| account.charges.helpers.get());
    let (Some(account), Some(Helpers(most @ 1.., queue)), 2..) = (&account, helpers, count) else {
        return items.map(work).collect();
    };
    let (list, work) = (Arc::new(WorkList(Mutex::new((Some(items), 0)))), Arc::new(work));
    let (report, reports) = channel();
    for _ in 0..(count - 1).min(*most) {
        let (account, list, work, report) =
            (account.clone(), Arc::downgrade(&list), Arc::downgrade(&work), report.clone());
        queue(Box::new(move |pause| {
            work.upgrade().iter().for_each(|it| help(&account, &pause, &list, &**it, &report))
        }));
    }

    let accept = |(number, outcome): Report<_>| -> Result<_> {
        Ok((number, task::adopt(outcome.unwrap_or_else(|panic| resume_unwind(panic)))?))
    };
    let mut results = Vec::new();
    while let Some((number, item)) = list.take() {
        results.push((number, work(item).inspect_err(|_| _ = list.close())));
        for report in reports.try_iter() {
            results.push(accept(report)?);
        }
    }
    while results.len() < list.close() {
        match reports.recv_timeout(WAIT_WITH_THREAD) {
            Ok(report) => results.push(accept(report)?),
            Err(_) => check_while_waiting()?,
        }
    }
    check()?;
    results.sort_by_key(|(number, _)| *number);
    results.into_iter().map(|(_, result)| result).collect()
}

/// Takes items until none is left, or the task has dropped the `list`.
fn help<I: Iterator + Send + 'static, T, E>(
    account: &Account,
    pause: &Pause,
    list: &Weak<WorkList<I>>,
    work: &dyn Fn(I::Item) -> std::result::Result<T, E>,
    report: &Sender<Report<std::result::Result<T, E>>>,
) {
    let (pause, wanted) = (pause.clone(), list.clone());
    let pause: Pause = Arc::new(move || match wanted.strong_count() {
        0 => Err(Failure::Transient("the task has ended".to_owned())),
        _ => pause(),
    });
    while let Some((number, item)) = list.upgrade().and_then(|list| list.take()) {
        let outcome = catch_unwind(AssertUnwindSafe(|| account.run_task(pause.clone(), || Ok(work(item)))));
        if !matches!(outcome, Ok(Ok((Ok(_), _)))) {
            list.upgrade().map(|list| list.close());
        }
        _ = report.send((number, outcome));
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use super::*;
    use crate::budget::Budget;

    fn run<T>(helpers_pause: fn() -> Result<()>, task: impl FnOnce() -> Result<T>) -> Result<T> {
        let queue = move |help: Help| drop(std::thread::spawn(move || help(Arc::new(helpers_pause))));
        Budget::new(1 << 40).account().helped_by(1, queue).run(Arc::new(|| Ok(())), task)
    }

    /// Neither of the first two items ends until both have begun, so the helper must take one.
    fn on_both_threads(count: usize, work: fn(usize) -> Result<usize>) -> Result<Vec<usize>> {
        let both = Barrier::new(2);
        in_parallel(0..count, move |item| {
            if item < 2 {
                both.wait();
            }
            work(item)
        })
    }

    #[test]
    fn results_and_errors_are_those_of_a_loop() {
        assert_eq!(run(|| Ok(()), || on_both_threads(99, Ok)), Ok(Vec::from_iter(0..99)));
        let failed = run(|| Ok(()), || on_both_threads(99, |item| Err(Failure::Permanent(item.to_string()))));
        assert_eq!(failed, Err(Failure::Permanent("0".to_owned())));
    }

    #[test]
    fn a_helper_that_is_stopped_stops_the_task_even_if_the_error_is_ignored() {
        let stop = || Err(Failure::Transient("stop".to_owned()));
        let ignoring = || Ok(on_both_threads(2, |_| Ok(usize::from(check().is_ok()))).is_ok());
        assert_eq!(run(stop, ignoring).map(drop), stop());
    }
}
