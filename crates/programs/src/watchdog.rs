//! Keeps a Rust program that hangs from taking the node's threads with it.
//!
//! Invariant: the program's code runs only on threads that were started for one call, and the caller waits only while
//! the call sends heartbeats and its job runs. A heartbeat is a pause, or a request for a page. A thread cannot be
//! killed, so one that hangs is abandoned: it holds nothing of the engine's but its arguments, and whatever it returns
//! later is dropped.

use std::cell::RefCell;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use firstlight_compute::budget;
use firstlight_compute::runs::RunStore;
use firstlight_compute::{Coverage, Fetch, MapOutput, Page, Pages, Program, ProgramAnswer, Result};
use firstlight_model::{Chunk, Failure};

use super::host::{Factory, Host, Setup};
use super::input::Reader;

const TRIES: u32 = 3;

/// A timeout is counted in polls rather than by the clock, so that a node that was frozen does not blame the program.
const POLL_INTERVAL: Duration = Duration::from_millis(50);

const STACK_BYTES: usize = 16 << 20;

thread_local! {
    /// The call that this thread was started for.
    static CALL: RefCell<Option<Arc<WatchedCall>>> = const { RefCell::new(None) };
}

#[derive(Default)]
struct WatchedCall {
    silent_polls: AtomicU32,
    /// The path of the call's thread under `/proc`: `PID/task/TID`.
    thread: OnceLock<PathBuf>,
}

enum CallMessage<T> {
    WantsPage(SyncSender<Option<Result<Page>>>),
    Ended(std::thread::Result<Result<T>>),
}

/// A registered program, each of whose calls runs under the watchdog.
pub(super) struct WatchedProgram {
    program: Arc<dyn Program>,
    schema: SchemaRef,
    input: Reader,
    watchdog: Watchdog,
}

struct Watchdog {
    name: String,
    timeout: Duration,
    host: Arc<dyn Host>,
    /// How many times a call has hung on this node. Calls that hang at the same time count once.
    hangs: AtomicU32,
}

impl WatchedProgram {
    pub(super) fn new(
        name: &str,
        timeout: Duration,
        make: Factory,
        argument: String,
        setup: Setup,
    ) -> Result<WatchedProgram> {
        let watchdog = Watchdog { name: name.to_owned(), timeout, host: setup.host.clone(), hangs: AtomicU32::new(0) };
        let input = setup.input.clone();
        let setup = Setup { host: Arc::new(HeartbeatHost(setup.host)), ..setup };
        let (schema, program) =
            watchdog.run("constructor", move || make(&argument, setup).map(|program| (program.schema(), program)))?;
        Ok(WatchedProgram { program, schema, input, watchdog })
    }
}

impl Program for WatchedProgram {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn fetch(&self, chunk: &Chunk) -> Option<Fetch> {
        self.program.fetch(chunk)
    }

    fn map(&self, chunk: &Chunk) -> Result<MapOutput> {
        let (program, chunk) = (self.program.clone(), *chunk);
        self.watchdog.run("map", move || program.map(&chunk))
    }

    fn digest(&self, page: &Page) -> Result<u64> {
        let (program, page) = (self.program.clone(), page.clone());
        self.watchdog.run("digest", move || program.digest(&page))
    }

    fn combine(&self, pages: &[Page]) -> Result<Page> {
        let (program, pages) = (self.program.clone(), pages.to_vec());
        self.watchdog.run("combine", move || program.combine(&pages))
    }

    fn reduce(&self, state: Pages<'_>, coverage: &Coverage) -> Result<Bytes> {
        let (program, coverage) = (self.program.clone(), coverage.clone());
        self.watchdog.run_with_pages("reduce", state, move |state| program.reduce(state, &coverage))
    }

    fn finish(&self, partitions: &[Bytes], coverage: &Coverage) -> Result<ProgramAnswer> {
        let unseen_share = self.input.unseen_share(coverage);
        let (program, partitions, coverage) = (self.program.clone(), partitions.to_vec(), coverage.clone());
        let answer = self.watchdog.run("finish", move || program.finish(&partitions, &coverage))?;
        Ok(ProgramAnswer { unseen_share: answer.unseen_share.or(unseen_share), ..answer })
    }
}

impl Watchdog {
    fn run<T: Send + 'static>(&self, method: &str, work: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
        self.run_with_pages(method, Box::new(std::iter::empty()), |_| work())
    }

    /// Runs `work` on a thread of its own, and serves it `pages` on request. They are read on the calling thread, so a
    /// call that is abandoned pins none of the state.
    fn run_with_pages<T: Send + 'static>(
        &self,
        method: &str,
        mut pages: Pages<'_>,
        work: impl FnOnce(Pages<'static>) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let call = Arc::new(WatchedCall::default());
        let (to_caller, messages) = sync_channel(1);
        let tries = self.hangs.load(Relaxed) + 1;
        start(call.clone(), to_caller, work)?;
        let failure = loop {
            match messages.recv_timeout(POLL_INTERVAL) {
                Ok(CallMessage::Ended(outcome)) => return outcome.unwrap_or_else(|panic| resume_unwind(panic)),
                Ok(CallMessage::WantsPage(reply)) => {
                    _ = reply.send(pages.next());
                    call.silent_polls.store(0, Relaxed);
                }
                Err(_) if POLL_INTERVAL * call.silent_polls.fetch_add(1, Relaxed) >= self.timeout => {
                    break self.on_hang(method, tries);
                }
                Err(_) => {}
            }
            if let Err(ended) = self.host.pause() {
                break ended;
            }
        };
        call.lower_priority();
        Err(failure)
    }

    fn on_hang(&self, method: &str, tries: u32) -> Failure {
        self.hangs.fetch_max(tries, Relaxed);
        let why = format!(
            "the {method} of {} hung: it gave no sign of life for {:?}, on try {tries} of {TRIES} at this node; call \
             `setup.host.pause()` in long work, or give the job a longer timeout",
            self.name, self.timeout
        );
        self.host.log(why.clone());
        if tries < TRIES { Failure::Transient(why) } else { Failure::Permanent(why) }
    }
}

fn start<T: Send + 'static>(
    call: Arc<WatchedCall>,
    to_caller: SyncSender<CallMessage<T>>,
    work: impl FnOnce(Pages<'static>) -> Result<T> + Send + 'static,
) -> Result<()> {
    let requests = to_caller.clone();
    let runtime = tokio::runtime::Handle::try_current().ok();
    let next_page = move || {
        let (reply, page) = sync_channel(1);
        _ = requests.send(CallMessage::WantsPage(reply));
        // The state must not seem to have ended, or an abandoned call could take a part of it for the whole.
        page.recv().unwrap_or_else(|_| Some(Err(Failure::Transient("this call has been abandoned".to_owned()))))
    };
    let work = budget::handed_over(|| work(Box::new(std::iter::from_fn(next_page))));
    let started = std::thread::Builder::new().name("program".to_owned()).stack_size(STACK_BYTES).spawn(move || {
        let _entered = runtime.as_ref().map(|runtime| runtime.enter());
        _ = std::fs::read_link("/proc/thread-self").map(|name| call.thread.set(name));
        CALL.set(Some(call));
        let outcome = catch_unwind(AssertUnwindSafe(work));
        _ = to_caller.send(CallMessage::Ended(outcome));
    });
    started.map(drop).map_err(|error| Failure::Transient(format!("cannot start a thread for a program: {error}")))
}

impl WatchedCall {
    /// Gives an abandoned thread the lowest priority, in case it spins. If that fails, the only cost is speed.
    fn lower_priority(&self) {
        if let Some(id) = self.thread.get().and_then(|name| name.file_name()) {
            _ = Command::new("renice").args(["19", "-p"]).arg(id).stdout(Stdio::null()).stderr(Stdio::null()).status();
        }
    }
}

/// The host as the program sees it: each pause also counts as a heartbeat.
struct HeartbeatHost(Arc<dyn Host>);

impl Host for HeartbeatHost {
    fn pause(&self) -> Result<()> {
        CALL.with_borrow(|call| call.iter().for_each(|call| call.silent_polls.store(0, Relaxed)));
        self.0.pause()
    }

    fn log(&self, entry: String) {
        self.0.log(entry);
    }

    fn run_store(&self) -> &RunStore {
        self.0.run_store()
    }

    fn scratch(&self) -> PathBuf {
        self.0.scratch()
    }

    fn store_sound_input(&self, role: &str, input: &[Bytes]) -> Result<()> {
        self.0.store_sound_input(role, input)
    }

    fn sound_input(&self, role: &str) -> Result<Option<Vec<Bytes>>> {
        self.0.sound_input(role)
    }
}
