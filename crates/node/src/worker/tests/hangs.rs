//! Rust programs that hang or allocate too much, on a real node.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use arrow::array::{ArrayRef, RecordBatch, UInt32Array};
use bytes::Bytes;
use firstlight_compute::{Coverage, MapOutput, Page, Pages, Program, ProgramAnswer};
use firstlight_model::api::Submission;
use firstlight_model::{Chunk, Code, Source, UserProgram};
use firstlight_programs::Setup;

use super::*;
use crate::Registry;

const TIMEOUT: Duration = Duration::from_secs(1);

/// A program that calls `act` on entering the method that is named by `method`.
pub(super) struct FaultyProgram {
    pub method: String,
    pub act: Arc<dyn Fn() + Send + Sync>,
    pub setup: Setup,
}

impl FaultyProgram {
    fn enter(&self, method: &str) {
        if method == self.method {
            (self.act)();
        }
    }
}

impl Program for FaultyProgram {
    fn schema(&self) -> arrow::datatypes::SchemaRef {
        arrow::datatypes::Schema::empty().into()
    }

    fn map(&self, chunk: &Chunk) -> Result<MapOutput> {
        self.enter("map");
        for _ in (0..200).filter(|_| self.method == "slow") {
            std::thread::sleep(TIMEOUT / 100);
            self.setup.host.pause()?;
        }
        let hashes: ArrayRef = Arc::new(UInt32Array::from(vec![0]));
        Ok(self.setup.input.batches(chunk)?.mapped(Page::new(RecordBatch::try_from_iter([("hash", hashes)]).unwrap())))
    }

    fn combine(&self, pages: &[Page]) -> Result<Page> {
        Page::interleave(pages)
    }

    fn reduce(&self, state: Pages<'_>, _: &Coverage) -> Result<Bytes> {
        assert_eq!(state.count(), 1);
        self.enter("reduce");
        Ok(Bytes::new())
    }

    fn finish(&self, _: &[Bytes], _: &Coverage) -> Result<ProgramAnswer> {
        self.enter("finish");
        Ok(ProgramAnswer::empty())
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_call_that_hangs_is_tried_three_times_and_costs_the_node_no_thread() {
    let (folder, hangs) = (tempfile::tempdir().unwrap(), Arc::new(AtomicU32::new(0)));
    let (input, left) = (folder.path().join("text"), hangs.clone());
    std::fs::write(&input, "a line\n").unwrap();
    let hang = Arc::new(move || {
        if left.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1)).is_ok() {
            std::thread::sleep(Duration::MAX);
        }
    });
    let make = move |method: &str, setup| Ok(FaultyProgram { method: method.to_owned(), act: hang.clone(), setup });
    let settings = Settings::new("a".into(), folder.path().join("a"), folder.path().into(), "token".into());
    let node = Node::start_with(Settings { threads: Some(1), ..settings }, Registry::default().with("sleeper", make));
    let cluster = TestCluster { nodes: vec![node.await.unwrap()], jobs: Vec::new(), _folder: folder };

    for (method, times) in [("map", 9), ("reduce", 9), ("finish", 9), ("map", 2), ("slow", 0)] {
        hangs.store(times, Relaxed);
        let code = Code::Registered { name: "sleeper".into(), argument: method.into(), timeout: TIMEOUT };
        let program = Some(UserProgram { input: Source::Lines(input.to_str().unwrap().into()), code });
        let (submission, abandoned) = (Submission { program, ..Submission::default() }, Default::default());
        let submitter = cluster.first().submitter.clone();
        let accepted = submitter.submit(JobId(rand::random()), false, "ann", submission, &abandoned);
        match cluster.last_job_state(accepted.await.unwrap().job.id).await.ending.unwrap() {
            Ending::Failed(why) if times == 9 => assert!(why.contains(&format!("{method} of sleeper hung")), "{why}"),
            ending => assert_eq!((ending, times < 3), (Ending::Finished, true), "{method}"),
        }
        assert_eq!(hangs.load(Relaxed), times.saturating_sub(3), "{method}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn loading_a_program_is_charged_to_its_job() {
    let folder = tempfile::tempdir().unwrap();
    let input = folder.path().join("text");
    std::fs::write(&input, "a line\n").unwrap();
    let make = |method: &str, setup| {
        // Outside an account this would succeed.
        firstlight_compute::budget::reserve(usize::MAX)?;
        Ok(FaultyProgram { method: method.to_owned(), act: Arc::new(|| ()), setup })
    };
    let settings = Settings::new("a".into(), folder.path().join("a"), folder.path().into(), "token".into());
    let node = Node::start_with(settings, Registry::default().with("hog", make));
    let cluster = TestCluster { nodes: vec![node.await.unwrap()], jobs: Vec::new(), _folder: folder };

    let code = Code::Registered { name: "hog".into(), argument: String::new(), timeout: 60 * TIMEOUT };
    let program = Some(UserProgram { input: Source::Lines(input.to_str().unwrap().into()), code });
    let (submission, abandoned) = (Submission { program, ..Submission::default() }, Default::default());
    let ending =
        match cluster.first().submitter.submit(JobId(rand::random()), false, "ann", submission, &abandoned).await {
            Ok(accepted) => format!("{:?}", cluster.last_job_state(accepted.job.id).await.ending),
            Err(refusal) => format!("{refusal:?}"),
        };
    assert!(ending.contains("ran out of memory"), "{ending}");
}
