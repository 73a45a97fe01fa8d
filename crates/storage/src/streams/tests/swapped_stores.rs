//! Tests of a folder that is swapped, or goes back, at the worst moment.

use std::path::PathBuf;

use futures::FutureExt;
use futures::future::BoxFuture;

use super::*;
use crate::shared::Witness;

type Check = Box<dyn Fn() -> Result<(), Failure> + Send + Sync>;

struct ScriptedWitness(Check);

impl std::fmt::Debug for ScriptedWitness {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("a script")
    }
}

impl Witness for ScriptedWitness {
    fn vouch(&self, _: Duration) -> BoxFuture<'_, Result<(), Failure>> {
        async { self.0() }.boxed()
    }

    fn accepted_losses(&self) -> u64 {
        0
    }

    fn cluster_id(&self) -> u64 {
        0
    }
}

impl StreamFixture {
    fn folder(&self, part: &str) -> PathBuf {
        self.dir.path().join(format!("store/streams/{}/{part}", self.stream.id()))
    }

    fn witness_with(&mut self, check: Check) {
        let Stores { meta, store, .. } = &*self.streams.stores;
        let store = store.clone().witnessed_by(Arc::new(ScriptedWitness(check)));
        let open = async {
            Streams::new(meta.clone(), store, self.streams.logs.get().cloned(), 64 << 20).get(self.stream.id()).await
        };
        self.stream = self.runtime.block_on(open).unwrap();
    }

    /// By the time of each check the real store is back, without what was written to the copy.
    fn swap_back_before_checks(&mut self, part: &str) {
        let folder = self.folder(part);
        self.witness_with(Box::new(move || {
            let files = walkdir::WalkDir::new(&folder).into_iter().flatten().map(walkdir::DirEntry::into_path);
            files.filter(|it| !it.to_string_lossy().contains('#')).for_each(|file| _ = std::fs::remove_file(file));
            Ok(())
        }));
    }

    fn writer(&self) -> TableWriter {
        TableWriter::claim(self.stream.clone(), 0, 0).unwrap()
    }
}

fn has_vanished<T>(outcome: Result<T, Failure>) -> bool {
    outcome.is_err_and(|failure| failure.to_string().contains("is not there"))
}

#[test]
fn a_file_is_not_listed_if_the_store_was_swapped_while_it_was_written() {
    let mut fixture = StreamFixture::new();
    let folder = fixture.folder("table");
    let count_files = move || std::fs::read_dir(&folder).unwrap().count();
    let (at_first, count) = (count_files(), count_files.clone());
    let old_copy = || Err(Failure::Transient("an old copy".to_owned()));
    fixture.witness_with(Box::new(move || if count() > at_first { old_copy() } else { Ok(()) }));
    let (mut writer, decision) = (fixture.writer(), fixture.decide());
    fixture.add(&mut writer, &decision);
    assert!(writer.commit(0).is_err() && count_files() > at_first);
    assert_eq!(fixture.writer().committed(), decision.from);
}

#[test]
fn nothing_counts_as_stored_if_the_store_was_swapped_only_while_it_was_written() {
    let mut fixture = StreamFixture::new();
    fixture.swap_back_before_checks("table");
    let (mut writer, decision) = (fixture.writer(), fixture.decide());
    fixture.add(&mut writer, &decision);
    assert!(has_vanished(writer.commit(0)));
    assert_eq!(fixture.writer().committed(), decision.from);

    fixture.swap_back_before_checks("checkpoints");
    assert!(has_vanished(fixture.writer().checkpoint()));

    (1..PAGE_DECISIONS).for_each(|_| drop(fixture.decide()));
    fixture.swap_back_before_checks("decisions");
    assert!(has_vanished(fixture.runtime.block_on(fixture.stream.store_head(0, fixture.version, &fixture.head, None))));
}

#[test]
fn a_lost_file_stops_checkpoints_and_trims_and_is_made_again_from_the_log() {
    let mut fixture = StreamFixture::new();
    let mut writer = fixture.writer();
    let files = |fixture: &StreamFixture| {
        let listings = ["table", "rejected"].map(|part| std::fs::read_dir(fixture.folder(part)).unwrap());
        HashSet::<_>::from_iter(listings.into_iter().flatten().map(|file| file.unwrap().path()))
    };
    let commit = |fixture: &mut StreamFixture, writer: &mut TableWriter| {
        let decision = fixture.decide();
        fixture.add(writer, &decision);
        writer.commit(0).unwrap();
    };
    commit(&mut fixture, &mut writer);
    let checkpoint = writer.checkpoint().unwrap();
    fixture.runtime.block_on(fixture.stream.trim_to(0, &checkpoint)).unwrap();
    let kept = files(&fixture);
    let go_back =
        |fixture: &StreamFixture| files(fixture).difference(&kept).for_each(|it| std::fs::remove_file(it).unwrap());
    (0..20).for_each(|_| commit(&mut fixture, &mut writer));
    go_back(&fixture);
    assert!(has_vanished(writer.checkpoint()));

    let mut successor = TableWriter::claim(fixture.elsewhere(), 0, 0).unwrap();
    successor.remake_lost_parts(0).unwrap();
    let checkpoint = successor.checkpoint().unwrap();
    assert_eq!(fixture.count_rows(&fixture.table_snapshot()), Ok(42));
    go_back(&fixture);
    assert!(has_vanished(fixture.runtime.block_on(fixture.stream.trim_to(0, &checkpoint))));
}
