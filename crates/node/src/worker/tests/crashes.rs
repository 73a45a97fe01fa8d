//! A Rust program that really aborts its node's process must fail its job, and not abort the next node too.

use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::{Command, Stdio};

use firstlight_model::api::Submission;
use firstlight_model::{Code, Source, UserProgram};

use super::hangs::FaultyProgram;
use super::*;
use crate::Registry;

/// The test runs itself in a child process, which is to crash. These give it the cluster's folder, and the method to
/// crash in.
const FOLDER_VARIABLE: &str = "FIRSTLIGHT_TEST_FOLDER";
const METHOD_VARIABLE: &str = "FIRSTLIGHT_TEST_METHOD";

fn overflow_the_stack(depth: u64) -> u64 {
    let frame = std::hint::black_box([depth; 512]);
    if depth == u64::MAX { 0 } else { overflow_the_stack(depth + 1) ^ std::hint::black_box(&frame)[0] }
}

/// Starts a node, and submits the job or attaches to it. Either way the program would crash if it ran.
async fn run_job(folder: &Path, method: &str) -> Ending {
    let crash: fn() = match method {
        "reduce" => || drop(std::hint::black_box(vec![1_u8; 1 << 60])),
        _ => || _ = overflow_the_stack(0),
    };
    let make = move |method: &str, setup| Ok(FaultyProgram { method: method.to_owned(), act: Arc::new(crash), setup });
    let settings = Settings::new("a".into(), folder.join("a"), folder.into(), "token".into());
    let node = Node::start_with(Settings { threads: Some(1), ..settings }, Registry::default().with("crasher", make));
    let cluster =
        TestCluster { nodes: vec![node.await.unwrap()], jobs: Vec::new(), _folder: tempfile::tempdir().unwrap() };

    let code = Code::Registered { name: "crasher".into(), argument: method.into(), timeout: FOREVER };
    let program = Some(UserProgram { input: Source::Lines(folder.join("text").to_str().unwrap().into()), code });
    let (submission, abandoned) = (Submission { program, ..Submission::default() }, Default::default());
    let accepted = cluster.first().submitter.submit(JobId(1), true, "ann", submission, &abandoned).await.unwrap();
    cluster.last_job_state(accepted.job.id).await.ending.unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_job_that_crashes_a_node_fails_and_does_not_crash_it_again() {
    if let (Ok(folder), Ok(method)) = (std::env::var(FOLDER_VARIABLE), std::env::var(METHOD_VARIABLE)) {
        rlimit::Resource::CORE.set(0, 0).unwrap();
        run_job(folder.as_ref(), &method).await;
        sleep(FOREVER).await;
        return;
    }
    let this_test = std::thread::current().name().unwrap().to_owned();
    for method in ["map", "reduce", "finish"] {
        let folder = tempfile::tempdir().unwrap();
        std::fs::write(folder.path().join("text"), "a line\n").unwrap();
        let mut victim = Command::new(std::env::current_exe().unwrap());
        victim.args(["--exact", &this_test]).env(FOLDER_VARIABLE, folder.path()).env(METHOD_VARIABLE, method);
        let death = victim.stdout(Stdio::null()).stderr(Stdio::null()).status().unwrap();
        assert_eq!(death.signal(), Some(libc::SIGABRT), "{method}: {death}");

        let ending = run_job(folder.path(), method).await;
        assert!(matches!(&ending, Ending::Failed(why) if why.contains("crashed node a")), "{method}: {ending:?}");
    }
}
