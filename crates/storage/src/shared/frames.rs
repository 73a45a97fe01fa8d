//! The layout of a stored object: checksummed frames, and then an end mark.
//!
//! Each frame's header holds its length, its payload's checksum, and a checksum of those two that is seeded with the
//! previous header's. With this hash chain a length is verified before it is used, and frames cannot be lost, reordered
//! or truncated undetected.

use std::io::ErrorKind;
use std::pin::Pin;

use bytes::{Buf, BufMut, Bytes};
use firstlight_model::Failure;
use object_store::buffered::BufWriter;
use object_store::path::Path;
use object_store::{GetResult, GetResultPayload};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio_util::io::StreamReader;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::{SharedStore, failed};

/// Seeds the first header's checksum, so an object in any other layout fails at its first frame.
const LAYOUT: u64 = u64::from_le_bytes(*b"flframe1");
/// The length in the header that ends an object.
const END_MARK: u64 = u64::MAX;
const HEADER_BYTES: usize = 24;
const CHECKED_HEADER_BYTES: usize = 16;

/// S3 requires parts of at least 5 MiB. A writer buffers one part, plus those in flight.
const PART_BYTES: usize = 8 << 20;
const PARTS_AT_ONCE: usize = 2;
const READ_AHEAD_BYTES: u64 = 1 << 20;

/// Writes one object, frame by frame. If it is dropped unfinished, the key's old value stays.
pub struct FrameWriter {
    store: SharedStore,
    path: Path,
    sink: BufWriter,
    last_checksum: u64,
}

impl FrameWriter {
    pub(super) fn new(store: SharedStore, path: Path) -> Self {
        let objects = store.objects.clone();
        let sink = BufWriter::with_capacity(objects, path.clone(), PART_BYTES).with_max_concurrency(PARTS_AT_ONCE);
        Self { store, path, sink, last_checksum: LAYOUT }
    }

    /// Adds a frame. After an error, drop the writer.
    pub async fn write(&mut self, frame: Bytes) -> Result<(), Failure> {
        self.write_header(frame.len() as u64, xxh3_64(&frame)).await?;
        self.sink.put(frame).await.map_err(|error| failed("write", &self.path, error))
    }

    /// Makes the object durable and visible.
    pub async fn finish(mut self) -> Result<(), Failure> {
        self.write_header(END_MARK, 0).await?;
        let FrameWriter { store, path, mut sink, .. } = self;
        store.commit(path.as_ref(), async move { sink.shutdown().await }).await
    }

    async fn write_header(&mut self, length: u64, checksum: u64) -> Result<(), Failure> {
        let mut header = Vec::with_capacity(HEADER_BYTES);
        header.put_u64_le(length);
        header.put_u64_le(checksum);
        self.last_checksum = xxh3_64_with_seed(&header, self.last_checksum);
        header.put_u64_le(self.last_checksum);
        self.sink.put(header.into()).await.map_err(|error| failed("write", &self.path, error))
    }
}

/// Reads one object, frame by frame.
pub struct FrameReader {
    path: Path,
    source: Pin<Box<dyn AsyncRead + Send>>,
    object_bytes: u64,
    last_checksum: u64,
    ended: bool,
}

impl FrameReader {
    pub(super) fn new(object: GetResult) -> Self {
        let read_ahead_bytes = object.meta.size.clamp(1, READ_AHEAD_BYTES) as usize;
        let source: Pin<Box<dyn AsyncRead + Send>> = match object.payload {
            GetResultPayload::File(file, _) => {
                Box::pin(BufReader::with_capacity(read_ahead_bytes, tokio::fs::File::from_std(file)))
            }
            GetResultPayload::Stream(stream) => Box::pin(StreamReader::new(stream)),
        };
        Self { path: object.meta.location, source, object_bytes: object.meta.size, last_checksum: LAYOUT, ended: false }
    }

    /// The next frame, exactly as it was written, or `None` once all have been read.
    pub async fn next(&mut self) -> Result<Option<Bytes>, Failure> {
        if self.ended {
            return Ok(None);
        }
        let mut header = [0; HEADER_BYTES];
        self.fill(&mut header).await?;
        let mut fields = &header[..];
        let (length, checksum, header_checksum) = (fields.get_u64_le(), fields.get_u64_le(), fields.get_u64_le());
        if header_checksum != xxh3_64_with_seed(&header[..CHECKED_HEADER_BYTES], self.last_checksum) {
            return Err(self.damaged("a frame's header fails its checksum"));
        }
        self.last_checksum = header_checksum;
        if length == END_MARK {
            self.ended = true;
            return Ok(None);
        }
        if length > self.object_bytes {
            return Err(self.damaged("it ends early"));
        }
        let mut frame = vec![0; length as usize];
        self.fill(&mut frame).await?;
        if xxh3_64(&frame) != checksum {
            return Err(self.damaged("a frame fails its checksum"));
        }
        Ok(Some(frame.into()))
    }

    async fn fill(&mut self, buffer: &mut [u8]) -> Result<(), Failure> {
        match self.source.read_exact(buffer).await {
            Ok(_) => Ok(()),
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => Err(self.damaged("it ends early")),
            Err(error) => Err(failed("read", &self.path, error)),
        }
    }

    fn damaged(&self, how: &str) -> Failure {
        Failure::Damaged(format!("{} in the shared store is damaged: {how}; it must be written again", self.path))
    }
}
