//! Faults specific to the embedded store: a writer that stops half way, and damage to its files.

use std::fs::{self, File};
use std::io::Write;

use super::value_file::{ValueFile, uptime_ms};
use super::*;
use crate::meta::MetaStore;

/// A store whose key `k` holds `old`.
fn store_with_one_key() -> (tempfile::TempDir, KeyFiles, Version) {
    let dir = tempfile::tempdir().unwrap();
    let files = KeyFiles::open(dir.path()).unwrap();
    let Put::Written(version) = files.put_if("k", None, b"old", None).unwrap() else { panic!("the key is new") };
    (dir, files, version)
}

fn head(dir: &Path, version: Version) -> std::path::PathBuf {
    dir.join(format!("keys/@top/k/{:016x}", version.0))
}

fn value(dir: &Path, version: Version) -> std::path::PathBuf {
    dir.join(format!("values/{:016x}", version.0))
}

#[test]
fn a_reader_completes_an_update_whose_writer_froze_before_syncing() {
    let (dir, files, old) = store_with_one_key();
    let new = Version(7);
    ValueFile::create(&value(dir.path(), new), new, b"new", None).unwrap();
    assert_eq!(files.get("k").unwrap().unwrap().value, "old");

    fs::rename(head(dir.path(), old), head(dir.path(), new)).unwrap();
    assert_eq!(files.get("k").unwrap().unwrap().value, "new");
    assert!(ValueFile::read(&value(dir.path(), new), new).unwrap().is_stamped());
    assert!(matches!(files.put_if("k", Some(new), b"newer", None).unwrap(), Put::Written(_)));
}

#[test]
fn a_key_whose_deleter_froze_half_way_can_be_created_again() {
    let (dir, files, old) = store_with_one_key();
    fs::remove_file(head(dir.path(), old)).unwrap();
    assert!(matches!(files.put_if("k", None, b"again", None).unwrap(), Put::Written(_)));
    assert_eq!(files.put_if("k", Some(old), b"stale", None).unwrap(), Put::Conflict);
    assert_eq!(files.get("k").unwrap().unwrap().value, "again");
}

#[test]
fn writes_and_conflicts_leave_no_files_behind() {
    let (dir, files, old) = store_with_one_key();
    let Put::Written(new) = files.put_if("k", Some(old), b"new", None).unwrap() else { panic!("no one else writes") };
    assert_eq!(files.put_if("k", Some(old), b"stale", None).unwrap(), Put::Conflict);
    assert_eq!(files.put_if("k", None, b"stale", None).unwrap(), Put::Conflict);
    assert!(files.delete_if("k", new).unwrap());
    for folder in ["values", "keys/@top"] {
        assert_eq!(fs::read_dir(dir.path().join(folder)).unwrap().count(), 0, "{folder}");
    }
}

#[test]
fn a_reader_that_was_paused_does_not_expire_a_lease_that_was_renewed_meanwhile() {
    let (dir, files, _) = store_with_one_key();
    let ttl = Duration::from_millis(50);
    let Put::Written(lease) = files.put_if("lease", None, b"", Some(ttl)).unwrap() else { panic!("the key is new") };
    let path = value(dir.path(), lease);
    let read_before_the_pause = ValueFile::read(&path, lease).unwrap();
    std::thread::sleep(2 * ttl);
    assert!(read_before_the_pause.has_expired(&path, lease).unwrap());
    assert!(files.renew("lease", lease).unwrap());
    assert!(!read_before_the_pause.has_expired(&path, lease).unwrap());
}

#[test]
fn a_lease_from_before_a_reboot_has_expired() {
    let dir = tempfile::tempdir().unwrap();
    let files = KeyFiles::open(dir.path()).unwrap();
    let Put::Written(version) = files.put_if("k", None, b"", Some(Duration::from_secs(600))).unwrap() else { panic!() };
    assert!(files.get("k").unwrap().is_some());
    let next_week_ms = uptime_ms().unwrap() + 7 * 86_400_000;
    File::options()
        .write(true)
        .open(value(dir.path(), version))
        .unwrap()
        .write_all(&next_week_ms.to_le_bytes())
        .unwrap();
    assert_eq!(files.get("k").unwrap(), None);
}

#[tokio::test]
async fn a_damaged_or_missing_value_is_an_error_and_not_an_absence() {
    let (dir, _, version) = store_with_one_key();
    let (store, path) = (MetaStore::embedded(dir.path()).unwrap(), value(dir.path(), version));
    let mut contents = fs::read(&path).unwrap();
    *contents.last_mut().unwrap() ^= 1;
    fs::write(&path, contents).unwrap();
    assert!(matches!(store.get("k").await, Err(Failure::Permanent(_))));
    fs::remove_file(&path).unwrap();
    assert!(matches!(store.get("k").await, Err(Failure::Permanent(_))));
}

#[test]
fn garbage_collection_removes_a_dead_writers_value_and_spares_a_frozen_ones() -> std::io::Result<()> {
    let folder = tempfile::tempdir()?;
    let files = KeyFiles::open(folder.path())?;
    assert_ne!(files.put_if("jobs/1", None, b"kept", None)?, Put::Conflict);
    let [dead, frozen] = [1, 2].map(|version| folder.path().join(format!("values/{version:016x}")));
    drop(super::value_file::ValueFile::create(&dead, Version(1), b"", None)?);
    let _writer = super::value_file::ValueFile::create(&frozen, Version(2), b"", None)?;

    files.collect_garbage()?;
    assert_eq!((dead.exists(), frozen.exists()), (false, true));
    assert_eq!(files.get("jobs/1")?.map(|entry| entry.value), Some("kept".into()));
    Ok(())
}
