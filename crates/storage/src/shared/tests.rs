use std::fs;

use super::*;

fn store() -> (tempfile::TempDir, SharedStore) {
    let dir = tempfile::tempdir().unwrap();
    let store = SharedStore::open(dir.path().to_str().unwrap()).unwrap();
    (dir, store)
}

#[tokio::test]
async fn objects_are_stored_replaced_listed_and_deleted() {
    let (dir, store) = store();
    assert_eq!(store.get("jobs/1/a").await.unwrap(), None);
    for key in ["jobs/1/deep/b", "jobs/1/a", "jobs/10/a"] {
        store.put(key, "old".into()).await.unwrap();
    }
    store.put("jobs/1/a", Bytes::new()).await.unwrap();

    let by_url = SharedStore::open(Url::from_file_path(dir.path()).unwrap().as_str()).unwrap();
    assert_eq!(by_url.get("jobs/1/a").await.unwrap(), Some(Bytes::new()));
    assert_eq!(by_url.list("jobs/1/").await.unwrap(), ["jobs/1/a", "jobs/1/deep/b"]);
    assert_eq!(by_url.list_prefixes("jobs/1").await.unwrap(), ["deep"]);
    assert!(by_url.list_prefixes("absent").await.unwrap().is_empty());

    for _ in 0..2 {
        store.delete_prefix("jobs/1").await.unwrap();
        store.delete("jobs/1/a").await.unwrap();
    }
    assert_eq!(store.list("").await.unwrap(), ["jobs/10/a"]);
    assert!(!dir.path().join("jobs/1").exists());
}

#[tokio::test]
async fn a_long_object_appears_only_when_finished_and_keeps_its_frames() {
    let (_dir, store) = store();
    let frames: Vec<Bytes> = (0..40).map(|index| vec![index as u8; index * 30_001].into()).collect();
    store.put("checkpoint", "old".into()).await.unwrap();
    let mut writer = store.writer("checkpoint").unwrap();
    for frame in &frames {
        writer.write(frame.clone()).await.unwrap();
    }
    assert_eq!(store.get("checkpoint").await.unwrap().unwrap(), "old");
    assert_eq!(store.list("").await.unwrap(), ["checkpoint"]);
    writer.finish().await.unwrap();

    let mut reader = store.reader("checkpoint").await.unwrap().unwrap();
    for frame in frames {
        assert!(reader.next().await.unwrap() == Some(frame));
    }
    assert_eq!(reader.next().await.unwrap(), None);
}

#[tokio::test]
async fn every_flipped_bit_and_every_truncation_is_an_error() {
    let (dir, store) = store();
    let mut writer = store.writer("object").unwrap();
    writer.write("one".into()).await.unwrap();
    writer.write("two".into()).await.unwrap();
    writer.finish().await.unwrap();
    assert_eq!(store.get("object").await.unwrap().unwrap(), "onetwo");

    let path = dir.path().join("object");
    let intact = fs::read(&path).unwrap();
    let flips = (0..intact.len() * 8).map(|bit| {
        let mut flipped = intact.clone();
        flipped[bit / 8] ^= 1 << (bit % 8);
        flipped
    });
    for damaged in flips.chain((0..intact.len()).map(|length| intact[..length].to_vec())) {
        fs::remove_file(&path).unwrap();
        fs::write(&path, damaged).unwrap();
        assert!(store.get("object").await.unwrap_err().to_string().contains("damaged"));
    }
}

#[tokio::test]
async fn unusable_locations_and_keys_are_refused() {
    assert!(matches!(SharedStore::open("ftp://host/folder"), Err(Failure::Permanent(_))));
    assert!(matches!(store().1.put("../outside", Bytes::new()).await, Err(Failure::Permanent(_))));
}
