//! Work that a node cannot do without. If it panics the process ends, so that other nodes take over and a service
//! manager starts this one again. A node that lived on without it would keep its lease, and do nothing.

use std::io::{Write, stderr};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::pin;

/// Runs the body of a long-lived thread. `what` names it in the log.
pub fn run<T>(what: &str, work: impl FnOnce() -> T) -> T {
    catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|_| abort(&format!("{what} has crashed")))
}

/// The same for a long-lived task.
pub async fn task<T>(what: &str, work: impl Future<Output = T>) -> T {
    let mut work = pin!(work);
    std::future::poll_fn(|context| run(what, || work.as_mut().poll(context))).await
}

/// Ends the process at once.
pub fn abort(why: &str) -> ! {
    // The log may be on a disk that is full.
    let _ = writeln!(stderr(), "{why}, and the node cannot go on without it; start the node again");
    std::process::abort()
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;
    use std::process::Command;
    use std::task::{Context, Waker};

    use super::*;

    #[test]
    fn a_panic_in_a_vital_task_ends_the_process() {
        const IN_CHILD: &str = "FIRSTLIGHT_TEST_CHILD";
        const SIGABRT: i32 = 6;
        if std::env::var_os(IN_CHILD).is_some() {
            let _ = pin!(task("a test", async { panic!("on purpose") })).poll(&mut Context::from_waker(Waker::noop()));
        }
        let mut child = Command::new("sh");
        child.args(["-c", r#"ulimit -c 0; exec "$0" a_panic_in_a_vital_task"#]).arg(std::env::current_exe().unwrap());
        assert_eq!(child.env(IN_CHILD, "1").output().unwrap().status.signal(), Some(SIGABRT));
    }
}
