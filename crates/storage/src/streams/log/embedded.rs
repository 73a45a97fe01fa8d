//! The log for one machine: a folder, without locks. A process can freeze or die between any two system calls without
//! blocking any other.
//!
//! ```text
//! TOPIC/created                     empty; it keeps the topic in a backup that has no empty folders
//! TOPIC/PARTITION/messages/OFFSET   one message and its checksum, durable before it has this name
//! TOPIC/PARTITION/floors/OFFSET     empty; messages before the greatest of these may have been deleted
//! TOPIC/PARTITION/drafts/           messages that have no offset yet
//! TOPIC/PARTITION/drafts/refused    empty; its time is that of the last append that failed
//! ```
//!
//! An append hard-links its temporary file to the first free offset, which fails if another writer got there first. A
//! writer that wakes from a long freeze may find an offset free only because it was trimmed. So the floor is raised
//! before anything is deleted, and both writers and readers check it *afterwards*: a message that was linked or read
//! below the floor does not count.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant, SystemTime};

use async_trait::async_trait;
use bytes::Bytes;
use firstlight_model::Failure;
use parking_lot::{Condvar, Mutex};
use xxhash_rust::xxh3::xxh3_64;

use super::{Description, Inspection, Log, LogBackend, Message, Reader, Topic, Visitor, lost};
use crate::disk_turns::DiskTurns;
use crate::durable::{create_folder, sync_folder};

/// A temporary file this old is presumed to be a dead writer's. If the writer was only frozen, its append fails.
const TEMPORARY_FILE_TTL: Duration = Duration::from_secs(600);

/// For this long after an append has failed, its sender is taken to be waiting to try again.
const RESEND_PAUSE: Duration = Duration::from_secs(5);

/// Over all the logs of the process, which are on one disk.
const CALLS_AT_ONCE: usize = 32;

const CREATED: &str = "created";
const REFUSED: &str = "drafts/refused";

pub(super) struct EmbeddedLogs(pub(super) PathBuf);

#[async_trait]
impl LogBackend for EmbeddedLogs {
    async fn create(&self, name: &str, partitions: u32) -> Result<Inspection, Failure> {
        off_the_runtime(self.0.join(name), move |topic| {
            for partition in 0..partitions {
                for part in ["messages", "floors", "drafts"] {
                    create_folder(&topic.join(partition.to_string()).join(part))?;
                }
            }
            if !topic.join(CREATED).exists() {
                File::create(topic.join(CREATED))?;
            }
            Ok(Inspection { description: Description { id: None, partitions }, warnings: Vec::new() })
        })
        .await
    }

    async fn inspect(&self, name: &str) -> Result<Inspection, Failure> {
        Err(Failure::Permanent(format!("cannot read the topic {name}: start the cluster with --kafka")))
    }

    /// A backup that is made file by file has no empty folders. A topic that is missing altogether may be on a disk that
    /// this node lacks, and an empty one in its place would take records that no other node reads.
    async fn mend(&self, name: &str, partitions: u32) -> Result<(), Failure> {
        if off_the_runtime(self.0.join(name), Path::try_exists).await? {
            self.create(name, partitions).await?;
        }
        Ok(())
    }

    async fn why_missing(&self, name: &str) -> Option<String> {
        let folder = self.0.join(name);
        (off_the_runtime(folder.clone(), Path::try_exists).await == Ok(false)).then(|| {
            format!(
                "There is no {}, so this node takes no records: mount it. If that log is lost, or the stream was dropped \
                 after the backup, create the empty folder and restart a node",
                folder.display()
            )
        })
    }

    async fn topics(&self) -> Result<Vec<String>, Failure> {
        let name = |entry: io::Result<fs::DirEntry>| Ok(entry?.file_name().to_string_lossy().into_owned());
        off_the_runtime(self.0.clone(), move |root| fs::read_dir(root)?.map(name).collect()).await
    }

    async fn remove(&self, name: &str) -> Result<(), Failure> {
        off_the_runtime(self.0.join(name), |topic| if topic.exists() { fs::remove_dir_all(topic) } else { Ok(()) })
            .await
    }

    fn partition(&self, topic: &Topic, partition: u32) -> Arc<dyn Log> {
        Arc::new(FolderLog {
            path: self.0.join(&topic.name).join(partition.to_string()),
            taken: Arc::default(),
            awaited: Arc::default(),
        })
    }
}

#[derive(Clone)]
struct FolderLog {
    path: PathBuf,
    /// Every offset before this is known to have been taken.
    taken: Arc<AtomicU64>,
    /// The offset up to which some sender is waiting for messages to be read, and the signal that it has risen.
    awaited: Arc<(Mutex<u64>, Condvar)>,
}

impl FolderLog {
    fn message(&self, offset: u64) -> PathBuf {
        self.path.join("messages").join(offset.to_string())
    }

    fn numbers_in(&self, part: &str) -> io::Result<Vec<u64>> {
        let names = fs::read_dir(self.path.join(part))?.map(|entry| Ok(entry?.file_name()));
        let names = names.collect::<io::Result<Vec<_>>>()?;
        Ok(names.iter().filter_map(|name| name.to_str()?.parse().ok()).collect())
    }

    fn floor(&self) -> io::Result<u64> {
        Ok(self.numbers_in("floors")?.into_iter().max().unwrap_or(0))
    }

    /// The offset after the last message. This lists the folder, so it sees past any message that is missing.
    fn end(&self) -> io::Result<u64> {
        let last = self.numbers_in("messages")?.into_iter().max();
        Ok(last.map_or(0, |last| last + 1).max(self.floor()?))
    }

    /// Appends a message, and returns its offset. The append `began` at that time.
    fn link(&self, message: &[u8], began: SystemTime) -> io::Result<u64> {
        let mut draft = tempfile::NamedTempFile::new_in(self.path.join("drafts"))?;
        draft.write_all(message)?;
        draft.write_all(&xxh3_64(message).to_le_bytes())?;
        draft.as_file().sync_all()?;
        loop {
            // An earlier turn's link may have counted before it was trimmed, and its key is remembered only for a time.
            if began.elapsed().is_ok_and(|age| age > TEMPORARY_FILE_TTL) {
                return Err(io::Error::other("an append was held up for over ten minutes"));
            }
            let mut offset = match self.taken.load(Relaxed) {
                0 => self.end()?,
                taken => taken.max(self.floor()?),
            };
            while let Err(error) = fs::hard_link(draft.path(), self.message(offset)) {
                if error.kind() != ErrorKind::AlreadyExists {
                    return Err(error);
                }
                offset += 1;
            }
            self.taken.fetch_max(offset + 1, Relaxed);
            // Below the floor, the offset was free only because it had been trimmed. Try again further on.
            if offset >= self.floor()? {
                return sync_folder(&self.path.join("messages")).map(|()| offset);
            }
        }
    }

    fn delete_before(&self, floor: u64) -> io::Result<()> {
        let floors = self.path.join("floors");
        File::create(floors.join(floor.to_string()))?;
        sync_folder(&floors)?;
        for part in ["messages", "floors"] {
            for old in self.numbers_in(part)?.into_iter().filter(|&old| old < floor) {
                // Another process may be trimming too.
                let _ = fs::remove_file(self.path.join(part).join(old.to_string()));
            }
        }
        for draft in fs::read_dir(self.path.join("drafts"))?.flatten() {
            let age = draft.metadata().and_then(|draft| draft.modified()).map(|written| written.elapsed());
            if matches!(age, Ok(Ok(age)) if age > TEMPORARY_FILE_TTL) {
                let _ = fs::remove_file(draft.path());
            }
        }
        Ok(())
    }

    async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce(&FolderLog) -> io::Result<T> + Send + 'static,
    ) -> Result<T, Failure> {
        let folder = self.clone();
        off_the_runtime(self.path.clone(), move |_| work(&folder)).await
    }
}

#[async_trait]
impl Log for FolderLog {
    async fn append(&self, message: Bytes) -> Result<u64, Failure> {
        // An empty file needs no room. If even that cannot be made, nor can a probe's.
        let note_refusal = |folder: &FolderLog| _ = File::create(folder.path.join(REFUSED));
        self.run(move |folder| folder.link(&message, SystemTime::now()).inspect_err(|_| note_refusal(folder))).await
    }

    fn wake_readers(&self, offset: u64) {
        let (end, moved) = &*self.awaited;
        let mut end = end.lock();
        *end = (offset + 1).max(*end);
        moved.notify_all();
    }

    async fn bounds(&self) -> Result<(u64, u64), Failure> {
        self.run(|folder| Ok((folder.floor()?, folder.end()?))).await
    }

    /// A log on a full or read-only disk gives no end, as in Kafka: its senders are held up, and not silent.
    /// The same goes for a disk that has room for a byte, but has just had none for a batch.
    async fn confirm_end(&self) -> Result<u64, Failure> {
        self.run(|folder| {
            let refused = fs::metadata(folder.path.join(REFUSED)).and_then(|file| file.modified());
            if refused.is_ok_and(|at| at.elapsed().is_ok_and(|age| age < RESEND_PAUSE)) {
                return Err(io::Error::other("an append has just failed"));
            }
            tempfile::tempfile_in(folder.path.join("drafts"))?.write_all(&[0])?;
            folder.end()
        })
        .await
    }

    async fn trim(&self, offset: u64) -> Result<(), Failure> {
        self.run(move |folder| folder.delete_before(offset)).await
    }

    fn reader(&self, offset: u64) -> Result<Box<dyn Reader>, Failure> {
        Ok(Box::new(FolderReader { folder: self.clone(), next: offset, durable: offset }))
    }
}

struct FolderReader {
    folder: FolderLog,
    next: u64,
    /// The messages before this offset have been synced, even if their writers died before doing so.
    durable: u64,
}

impl FolderReader {
    /// Reads the next message, if there is one. The inner error says how the log has lost it.
    fn fetch(&mut self) -> io::Result<Result<Option<Vec<u8>>, &'static str>> {
        if self.next >= self.durable {
            self.durable = self.folder.end()?;
            if self.next == self.durable {
                return Ok(Ok(None));
            }
            sync_folder(&self.folder.path.join("messages"))?;
        }
        let mut bytes = match fs::read(self.folder.message(self.next)) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Err("its file is missing")),
            bytes => bytes?,
        };
        if self.next < self.folder.floor()? {
            return Ok(Err("it was trimmed"));
        }
        let checksum = bytes.split_off(bytes.len().saturating_sub(size_of::<u64>()));
        Ok(if checksum == xxh3_64(&bytes).to_le_bytes() { Ok(Some(bytes)) } else { Err("its file is damaged") })
    }
}

impl Reader for FolderReader {
    fn read(&mut self, deadline: Instant, end: u64, visit: &mut Visitor) -> Result<u64, Failure> {
        loop {
            let fetched = self.fetch().map_err(|error| unusable(&self.folder.path, &error))?;
            let place = || format!("the log in {}", self.folder.path.display());
            let left = deadline.saturating_duration_since(Instant::now());
            match fetched.map_err(|why| lost(&place(), self.next, why))? {
                Some(payload) => {
                    let wants_more = visit(Message { offset: self.next, stamp: None, payload: &payload })?;
                    self.next += 1;
                    if !wants_more || self.next == end {
                        return Ok(self.next);
                    }
                }
                // Sleep until the deadline, so that new messages are read together with one sync, unless a sender is
                // waiting.
                None => {
                    let (awaited, moved) = &*self.folder.awaited;
                    moved.wait_while_for(&mut awaited.lock(), |awaited| *awaited <= self.next, left);
                }
            }
            if left.is_zero() && self.next >= self.durable {
                return Ok(self.next);
            }
        }
    }
}

async fn off_the_runtime<T: Send + 'static>(
    path: PathBuf,
    work: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
) -> Result<T, Failure> {
    static TURNS: LazyLock<DiskTurns> = LazyLock::new(|| DiskTurns::new(CALLS_AT_ONCE));
    let own = path.clone();
    TURNS.run(move || work(&own)).await.map_err(|error| unusable(&path, &error))
}

fn unusable(path: &Path, error: &io::Error) -> Failure {
    Failure::Transient(format!("cannot use the log in {}: {error}; check its disk", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_all(log: &dyn Log, from: u64) -> Result<Vec<Vec<u8>>, Failure> {
        let mut payloads = Vec::new();
        log.reader(from)?.read(Instant::now(), u64::MAX, &mut |message| {
            payloads.push(message.payload.to_vec());
            Ok(true)
        })?;
        Ok(payloads)
    }

    async fn two_handles(dir: &Path) -> [Arc<dyn Log>; 2] {
        let (logs, topic) = (EmbeddedLogs(dir.to_owned()), Topic { name: "t".to_owned(), is_user_code: false });
        logs.create("t", 1).await.unwrap();
        [logs.partition(&topic, 0), logs.partition(&topic, 0)]
    }

    #[tokio::test]
    async fn racing_appends_each_get_an_offset() {
        let dir = tempfile::tempdir().unwrap();
        let logs = two_handles(dir.path()).await;
        let appends = (0..40u8).map(|number| logs[usize::from(number % 2)].append(vec![number].into()));
        futures::future::try_join_all(appends).await.unwrap();
        let mut found = read_all(&*logs[0], 0).unwrap().concat();
        found.sort_unstable();
        assert_eq!(found, Vec::from_iter(0..40));
    }

    #[tokio::test]
    async fn a_writer_that_slept_through_a_trim_appends_above_it() {
        let dir = tempfile::tempdir().unwrap();
        let [sleeper, other] = two_handles(dir.path()).await;
        for log in [&sleeper, &other, &other] {
            log.append("old".into()).await.unwrap();
        }
        other.trim(3).await.unwrap();
        sleeper.append("new".into()).await.unwrap();
        assert_eq!(read_all(&*other, 3).unwrap(), [b"new"]);
    }

    #[tokio::test]
    async fn a_writer_that_slept_for_hours_links_nothing_more() {
        let dir = tempfile::tempdir().unwrap();
        let [log, _] = two_handles(dir.path()).await;
        let sleeper = FolderLog { path: dir.path().join("t/0"), taken: Arc::default(), awaited: Arc::default() };
        assert!(sleeper.link(b"old", SystemTime::now() - Duration::from_secs(4 * 3600)).is_err());
        assert_eq!(log.bounds().await.unwrap(), (0, 0));
    }

    #[tokio::test]
    async fn a_missing_or_damaged_message_is_not_skipped() {
        let dir = tempfile::tempdir().unwrap();
        let [log, _] = two_handles(dir.path()).await;
        for _ in 0..3 {
            log.append("scan".into()).await.unwrap();
        }
        fs::remove_file(dir.path().join("t/0/messages/0")).unwrap();
        fs::write(dir.path().join("t/0/messages/1"), "scam and a checksum").unwrap();
        for from in [0, 1] {
            assert!(matches!(read_all(&*log, from), Err(Failure::Permanent(_))));
        }
    }
}
