//! Keeps a Rust program that hangs from taking the node's threads with it.
//!
//! Invariant: the program's code runs only on threads that were started for one call, and the caller waits only while
//! the call shows signs of life and its job runs. A thread cannot be killed, so one that hangs is abandoned: it holds
//! nothing of the engine's but its arguments, and whatever it gives later is dropped.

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
use firstlight_model::{Chunk, Failure};

use super::{Factory, Host, Setup};
use firstlight_compute::budget;
use firstlight_compute::runs::RunStore;
use firstlight_compute::{Coverage, Fetch, MapOutput, Page, Pages, Program, ProgramAnswer, Result};

const TRIES: u32 = 3;

/// Silence is counted in looks, not by the clock, so a node that was frozen does not blame the program.
const LOOK: Duration = Duration::from_millis(50);

const STACK_BYTES: usize = 16 << 20;

thread_local! {
    /// The call that this thread was started for.
    static CALL: RefCell<Option<Arc<Call>>> = const { RefCell::new(None) };
}

#[derive(Default)]
struct Call {
    silent_looks: AtomicU32,
    /// Linux's name for its thread: `PID/task/TID`.
    thread: OnceLock<PathBuf>,
}

enum Message<T> {
    WantsPage(SyncSender<Option<Result<Page>>>),
    Ended(std::thread::Result<Result<T>>),
}

/// A registered program, each of whose calls is watched.
pub(super) struct Watched {
    program: Arc<dyn Program>,
    schema: SchemaRef,
    watchdog: Watchdog,
}

struct Watchdog {
    name: String,
    timeout: Duration,
    host: Arc<dyn Host>,
    /// How many times a call has hung here. Calls that hang side by side count once.
    hangs: AtomicU32,
}

impl Watched {
    pub(super) fn new(name: &str, timeout: Duration, make: Factory, argument: String, setup: Setup) -> Result<Watched> {
        let watchdog = Watchdog { name: name.to_owned(), timeout, host: setup.host.clone(), hangs: AtomicU32::new(0) };
        let setup = Setup { host: Arc::new(Listening(setup.host)), ..setup };
        let (schema, program) =
            watchdog.run("constructor", move || make(&argument, setup).map(|program| (program.schema(), program)))?;
        Ok(Watched { program, schema, watchdog })
    }
}

impl Program for Watched {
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
        self.watchdog.feed("reduce", state, move |state| program.reduce(state, &coverage))
    }

    fn finish(&self, partitions: &[Bytes], coverage: &Coverage) -> Result<ProgramAnswer> {
        let (program, partitions, coverage) = (self.program.clone(), partitions.to_vec(), coverage.clone());
        self.watchdog.run("finish", move || program.finish(&partitions, &coverage))
    }
}

impl Watchdog {
    fn run<T: Send + 'static>(&self, method: &str, work: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
        self.feed(method, Box::new(std::iter::empty()), |_| work())
    }

    /// The pages are read on the calling thread, so a call that is abandoned pins none of the state.
    fn feed<T: Send + 'static>(
        &self,
        method: &str,
        mut pages: Pages<'_>,
        work: impl FnOnce(Pages<'static>) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (call, (to_caller, messages)) = (Arc::new(Call::default()), sync_channel(1));
        let tries = self.hangs.load(Relaxed) + 1;
        start(call.clone(), to_caller, work)?;
        let failure = loop {
            match messages.recv_timeout(LOOK) {
                Ok(Message::Ended(outcome)) => return outcome.unwrap_or_else(|panic| resume_unwind(panic)),
                Ok(Message::WantsPage(reply)) => {
                    _ = reply.send(pages.next());
                    call.silent_looks.store(0, Relaxed);
                }
                Err(_) if LOOK * call.silent_looks.fetch_add(1, Relaxed) >= self.timeout => {
                    break self.on_hang(method, tries);
                }
                Err(_) => {}
            }
            if let Err(ended) = self.host.pause() {
                break ended;
            }
        };
        call.demote();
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
    call: Arc<Call>,
    to_caller: SyncSender<Message<T>>,
    work: impl FnOnce(Pages<'static>) -> Result<T> + Send + 'static,
) -> Result<()> {
    let (asker, runtime) = (to_caller.clone(), tokio::runtime::Handle::try_current().ok());
    let next_page = move || {
        let (reply, page) = sync_channel(1);
        _ = asker.send(Message::WantsPage(reply));
        // The state must not seem to have ended, or an abandoned call could take a part of it for the whole.
        page.recv().unwrap_or_else(|_| Some(Err(Failure::Transient("this call has been abandoned".to_owned()))))
    };
    let work = budget::handed_over(|| work(Box::new(std::iter::from_fn(next_page))));
    let started = std::thread::Builder::new().name("program".to_owned()).stack_size(STACK_BYTES).spawn(move || {
        let _entered = runtime.as_ref().map(|runtime| runtime.enter());
        _ = std::fs::read_link("/proc/thread-self").map(|name| call.thread.set(name));
        CALL.set(Some(call));
        let outcome = catch_unwind(AssertUnwindSafe(work));
        _ = to_caller.send(Message::Ended(outcome));
    });
    started.map(drop).map_err(|error| Failure::Transient(format!("cannot start a thread for a program: {error}")))
}

impl Call {
    /// Leaves a thread that spins only the time that nothing else wants. If that fails, it costs speed and no more.
    fn demote(&self) {
        if let Some(id) = self.thread.get().and_then(|name| name.file_name()) {
            _ = Command::new("renice").args(["19", "-p"]).arg(id).stdout(Stdio::null()).stderr(Stdio::null()).status();
        }
    }
}

/// The host as the program sees it: a pause is a sign of life.
struct Listening(Arc<dyn Host>);

impl Host for Listening {
    fn pause(&self) -> Result<()> {
        CALL.with_borrow(|call| call.iter().for_each(|call| call.silent_looks.store(0, Relaxed)));
        self.0.pause()
    }

    fn log(&self, entry: String) {
        self.0.log(entry);
    }

    fn space(&self) -> &RunStore {
        self.0.space()
    }

    fn scratch(&self) -> PathBuf {
        self.0.scratch()
    }
}
