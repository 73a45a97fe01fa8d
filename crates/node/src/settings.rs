//! Everything that an operator can set on a node.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use bytesize::ByteSize;
use firstlight_compute::memos::{Memos, Reuse};
use firstlight_compute::runs::Limits;
use firstlight_protocol::Timeouts;
use firstlight_storage::objects::CacheSize;
use firstlight_storage::tables::DecodedColumns;

/// How to run one node.
#[derive(Clone, clap::Args)]
pub struct Settings {
    /// This node's name, unique in its cluster. Keep it across restarts, and work returns to the same node.
    #[arg(long)]
    pub name: String,

    /// This node's own folder. It holds only spills and the cache, and may be lost at any time.
    #[arg(long)]
    pub dir: PathBuf,

    /// The folder that the nodes of a one-machine cluster share. It holds the embedded metadata and store.
    #[arg(long, required_unless_present_all = ["etcd", "store"])]
    pub cluster_dir: Option<PathBuf>,

    /// The BLAKE3 digest of the first administrator's token, in hex. Once any node has been given it, none needs it.
    /// [default: that of FIRSTLIGHT_TOKEN, if it is set]
    #[arg(long, value_name = "DIGEST")]
    pub token_digest: Option<blake3::Hash>,

    /// Where to serve clients. Port 0 picks a free one.
    #[arg(long, default_value = ANY_LOOPBACK_PORT)]
    pub listen: SocketAddr,

    /// Where to serve PostgreSQL's clients. [default: a free port, at the address of --listen]
    #[arg(long)]
    pub postgres_listen: Option<SocketAddr>,

    /// Where to meet other nodes. Port 0 picks a free one.
    #[arg(long, default_value = ANY_LOOPBACK_PORT)]
    pub exchange_listen: SocketAddr,

    /// The name or address by which clients and other nodes reach this machine. [default: the addresses listened on]
    #[arg(long, value_name = "HOST")]
    pub advertise: Option<String>,

    /// A folder of keys and passwords, which no job can read. `firstlight cluster certify` makes one.
    #[arg(long, value_name = "DIR")]
    pub secrets: Option<PathBuf>,

    /// Use TLS for clients, and mutual TLS between nodes, even on loopback. Off loopback it is always on.
    // Encrypts traffic on loopback too; that gain was not measured. Off because such traffic stays on the machine, and
    // TLS needs certificates and some CPU: a median of 1.23 s against 1.09 for one job, on a very busy machine
    // (journal/31-tokens-and-tls.md). Turn it on if others can watch loopback, or to try a cluster's certificates.
    #[arg(long)]
    pub tls: bool,

    /// Go without TLS off loopback. Anyone on the network can then read tokens and data, and change them.
    // Saves making certificates, and TLS's CPU. That gain was not measured off loopback; on it, one job took a median
    // of 1.09 s against 1.23, on a very busy machine (journal/31-tokens-and-tls.md). Off because it exposes tokens and
    // data. Turn it on only on a network that is private or already encrypted, such as a test's.
    #[arg(long)]
    pub allow_plain_text: bool,

    /// Run users' commands even where ptrace is forbidden. A killed member of a pipeline may then shorten an answer.
    // It gains no speed, and is off because it risks wrong answers (journal 692). Turn it on only if ptrace cannot be
    // allowed, and the commands check their own pipelines, as `set -o pipefail` does.
    #[arg(long)]
    pub allow_untraced_commands: bool,

    /// How many jobs the cluster may run at once, and one user half as many. A submit beyond that is told to wait.
    #[arg(long, value_name = "N", default_value_t = DEFAULT_MAX_JOBS)]
    pub max_jobs: usize,

    /// Fail a job that has run for longer than this, such as 2h. Continuous jobs are exempt. Give every node the same.
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    pub max_job_time: Option<Duration>,

    /// Fail a job that has used more processor time than this, over all nodes. Continuous jobs are exempt.
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    pub max_job_cpu: Option<Duration>,

    /// Keep the metadata in this etcd cluster, given as URLs with commas between.
    #[arg(long, value_delimiter = ',')]
    pub etcd: Vec<String>,

    /// Keep table indexes, results and checkpoints here: s3://BUCKET/PATH, hdfs://NAMENODE/PATH, or a shared folder.
    #[arg(long)]
    pub store: Option<String>,

    /// Keep streams' logs in the Kafka that has these brokers, given as host:port with commas between.
    #[arg(long, value_name = "BROKERS", value_delimiter = ',')]
    pub kafka: Vec<String>,

    /// A file of librdkafka's properties, one `name=value` a line, such as those for TLS and SASL.
    #[arg(long, value_name = "FILE")]
    pub kafka_properties: Option<PathBuf>,

    /// A place below which jobs may write. Every node must see the same folder there. May be repeated.
    // Lets jobs write their answers as files (journal/14-programs-and-output.md); the gain was not measured. Empty by
    // default because jobs write with the node's permissions. Name a place when users need `--output`.
    #[arg(long, value_name = "DIR")]
    pub allow_output: Vec<PathBuf>,

    /// How many threads compute. [default: one for each core]
    #[arg(long)]
    pub threads: Option<u32>,

    /// The memory budget, such as 8GiB. State beyond it is spilled to disk.
    #[arg(long, default_value_t = DEFAULT_MEMORY)]
    pub memory: ByteSize,

    /// The budget for spills, such as 100GiB.
    #[arg(long, default_value_t = DEFAULT_DISK)]
    pub disk: ByteSize,

    /// How long an ended job is kept, with its result and its log. Files that it wrote to an output are never deleted.
    #[arg(long, value_name = "TIME", default_value = DEFAULT_RETENTION, value_parser = retention)]
    pub retention: Duration,

    /// The largest result that is kept with the metadata, and so needs no shared store. At most 512 KiB.
    #[arg(long, value_name = "SIZE", default_value_t = DEFAULT_INLINE_RESULTS, value_parser = inline_results)]
    pub inline_results: ByteSize,

    /// How much of the shared store one user's answers may take. Beyond that, a large answer needs --output.
    /// [default: 256GiB with --store; otherwise half of --disk, and at least 32MiB]
    #[arg(long, value_name = "SIZE")]
    pub kept_answers: Option<ByteSize>,

    /// How much of the shared store one user's tables may take: those of CREATE TABLE, and uploads.
    /// [default: 256GiB with --store; otherwise half of --disk, and at least 32MiB]
    #[arg(long, value_name = "SIZE")]
    pub saved_tables: Option<ByteSize>,

    /// How much of the metadata store one user's jobs may take. Keep it to about half of etcd's quota.
    #[arg(long, value_name = "SIZE", default_value_t = DEFAULT_KEPT_RECORDS)]
    pub kept_records: ByteSize,

    /// How much of this node's folder may hold packed columns, and copies of what it has read from S3 or HDFS.
    /// [default: three quarters of the disk's room beyond --disk, and at least 32GiB]
    #[arg(long)]
    pub cache: Option<ByteSize>,

    /// Whether queries use what earlier ones have computed here: `on`, `off`, or `check`, which computes it again all the
    /// same, and fails a query if the two differ.
    #[arg(long, env = "FIRSTLIGHT_REUSE", hide_env_values = true, value_name = "MODE", default_value = "on")]
    pub reuse: Reuse,

    /// Multiplies every timeout after which a node is taken to be dead or slow. Give every node the same.
    #[arg(long, value_name = "FACTOR", default_value_t = 1.0, value_parser = timeout_scale)]
    pub timeout_scale: f64,
}

const ANY_LOOPBACK_PORT: &str = "127.0.0.1:0";
const DEFAULT_INLINE_RESULTS: ByteSize = ByteSize::kib(64);
const DEFAULT_MAX_JOBS: usize = 2_000;
const DEFAULT_MEMORY: ByteSize = ByteSize::gib(4);
const DEFAULT_RETENTION: &str = "1day";
const DEFAULT_DISK: ByteSize = ByteSize::gib(64);
const DEFAULT_KEPT_ANSWERS: ByteSize = ByteSize::gib(256);
const DEFAULT_KEPT_ANSWERS_MIN: ByteSize = ByteSize::mib(32);
const DEFAULT_KEPT_RECORDS: ByteSize = ByteSize::gib(4);
const DEFAULT_CACHE_MIN: ByteSize = ByteSize::gib(32);

/// What the process needs before it holds any state: 70 MiB of its own code, tables' indexes and network buffers.
const BASE_BYTES: u64 = 88 << 20;

/// What a thread needs to decode and group one block in which every row has a key of its own.
const THREAD_BYTES: u64 = 32 << 20;

/// The digest that settings and the metadata store hold in place of a token. Tokens are random, so it needs no salt.
pub fn digest_of(token: &[u8]) -> blake3::Hash {
    blake3::hash(token)
}

/// etcd refuses a value of over 1.5 MiB, and the job state needs its share of that.
fn inline_results(text: &str) -> Result<ByteSize, String> {
    let size: ByteSize = text.parse()?;
    if size > ByteSize::kib(512) { Err("give at most 512KiB".to_owned()) } else { Ok(size) }
}

fn retention(text: &str) -> Result<Duration, String> {
    let time = humantime::parse_duration(text).map_err(|error| error.to_string())?;
    if time < Duration::from_secs(1) { Err("give at least 1s".to_owned()) } else { Ok(time) }
}

/// Below a half, a healthy node's ordinary delays would outlast the timeouts.
fn timeout_scale(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|scale| (0.5..=100.0).contains(scale)).ok_or("give a number from 0.5 to 100")
}

impl Settings {
    /// The defaults, for a node with embedded metadata and store in `cluster_dir`.
    pub fn new(name: String, dir: PathBuf, cluster_dir: PathBuf, token: String) -> Settings {
        let any_loopback_port = SocketAddr::from(([127, 0, 0, 1], 0));
        Settings {
            name,
            dir,
            cluster_dir: Some(cluster_dir),
            token_digest: Some(digest_of(token.as_bytes())),
            listen: any_loopback_port,
            postgres_listen: None,
            exchange_listen: any_loopback_port,
            advertise: None,
            secrets: None,
            tls: false,
            allow_plain_text: false,
            allow_untraced_commands: false,
            max_jobs: DEFAULT_MAX_JOBS,
            max_job_time: None,
            max_job_cpu: None,
            etcd: Vec::new(),
            store: None,
            kafka: Vec::new(),
            kafka_properties: None,
            allow_output: Vec::new(),
            threads: None,
            memory: DEFAULT_MEMORY,
            disk: DEFAULT_DISK,
            retention: retention(DEFAULT_RETENTION).expect("the default is valid"),
            inline_results: DEFAULT_INLINE_RESULTS,
            kept_answers: None,
            saved_tables: None,
            kept_records: DEFAULT_KEPT_RECORDS,
            cache: None,
            reuse: Reuse::On,
            timeout_scale: 1.0,
        }
    }

    pub(crate) fn timeouts(&self) -> Timeouts {
        Timeouts::scaled(self.timeout_scale)
    }

    pub(crate) fn postgres_address(&self) -> SocketAddr {
        self.postgres_listen.unwrap_or(SocketAddr::new(self.listen.ip(), 0))
    }

    /// The digest of the first administrator's token: `--token-digest`, or else that of `FIRSTLIGHT_TOKEN`.
    pub fn first_token_digest(&self) -> Option<blake3::Hash> {
        let token = std::env::var("FIRSTLIGHT_TOKEN").unwrap_or_default();
        self.token_digest.or_else(|| (!token.trim().is_empty()).then(|| digest_of(token.trim().as_bytes())))
    }

    /// How the memory budget is divided between threads and jobs' state. A small budget runs fewer threads, so that
    /// half of it is left for state.
    pub(crate) fn limits(&self) -> Limits {
        let cores = std::thread::available_parallelism().map_or(1, |cores| cores.get() as u64);
        let memory_bytes = self.memory.as_u64();
        let free_bytes = memory_bytes.saturating_sub(BASE_BYTES);
        let threads = self.threads.map_or(cores, u64::from).min(free_bytes / 2 / THREAD_BYTES).max(1);
        let left_bytes =
            free_bytes.saturating_sub(threads * THREAD_BYTES + DecodedColumns::protected_bytes(self.decoded_bytes()));
        // The last quarter is for gaps between allocations, and for pages on their way through the network.
        let memory_bytes = (left_bytes / 4 * 3).max(memory_bytes / 8);
        Limits { memory_bytes, disk_bytes: self.disk.as_u64(), threads: threads as usize }
    }

    /// Whether extra threads may work while every compute thread is in a long work item. A small node has no
    /// memory to spare for that.
    pub(crate) fn has_room_for_extra_threads(&self) -> bool {
        self.memory >= ByteSize::mib(512)
    }

    /// How much of the memory may hold decoded columns, while state does not need it. A small node has none to spare.
    pub(crate) fn decoded_bytes(&self) -> u64 {
        self.memory.as_u64().saturating_sub(ByteSize::gib(1).as_u64()) / 3
    }

    /// An empty cache of columns. It gives way before the heap is so large that the allocator stops keeping freed memory.
    pub(crate) fn column_cache(&self) -> DecodedColumns {
        DecodedColumns::new(self.decoded_bytes()).within_heap_of(self.memory.as_u64() / 3 * 2)
    }

    /// An empty cache of memos. Like that of columns, it gives way to state. The smallest nodes have none.
    pub(crate) fn memos(&self) -> Memos {
        Memos::new(self.reuse, self.memory.as_u64().saturating_sub(ByteSize::mib(512).as_u64()) / 6)
    }

    /// How much of the disk the cache may take, and how much memory in its place.
    pub(crate) fn cache_size(&self) -> CacheSize {
        CacheSize {
            disk_bytes: self.cache.unwrap_or(DEFAULT_CACHE_MIN).as_u64(),
            spared_bytes: self.cache.is_none().then_some(self.disk.as_u64()),
            memory_bytes: self.memory.as_u64() / 16,
        }
    }

    /// How much of the memory may hold pages that shared scans have mapped ahead of their jobs.
    pub(crate) fn shared_scan_bytes(&self) -> u64 {
        self.memory.as_u64() / 32
    }

    /// How much of the memory may hold tables' indexes. Samples' indexes, and Parquet footers, each get half as much.
    pub(crate) fn index_bytes(&self) -> u64 {
        (self.memory.as_u64() / 16).min(ByteSize::mib(512).as_u64())
    }

    /// How much of the memory may hold streams' latest chunks.
    pub(crate) fn stream_bytes(&self) -> u64 {
        (self.memory.as_u64() / 8).min(ByteSize::mib(512).as_u64())
    }

    /// How much of the memory may hold batches of records that are being ingested.
    pub fn ingest_bytes(&self) -> u64 {
        self.stream_bytes() / 4
    }

    /// One user's quota of stored answers.
    pub(crate) fn kept_answer_bytes(&self) -> u64 {
        self.kept_answers.unwrap_or(self.default_store_quota()).as_u64()
    }

    /// One user's quota of saved tables.
    pub(crate) fn saved_table_bytes(&self) -> u64 {
        self.saved_tables.unwrap_or(self.default_store_quota()).as_u64()
    }

    /// The embedded store shares a disk with the spills, whose budget hints at its size.
    fn default_store_quota(&self) -> ByteSize {
        match self.store {
            Some(_) => DEFAULT_KEPT_ANSWERS,
            None => ByteSize(self.disk.as_u64() / 2).max(DEFAULT_KEPT_ANSWERS_MIN),
        }
    }

    /// The prefix of this cluster's keys, which keeps clusters that share an etcd apart. It is derived from the shared
    /// store, since sharing one is what makes nodes one cluster.
    pub(crate) fn etcd_namespace(&self) -> String {
        format!("firstlight/{:016x}", xxhash_rust::xxh3::xxh3_64(self.store_name().as_bytes()))
    }

    /// The shared store, as this node's options spell it.
    pub(crate) fn store_name(&self) -> String {
        let embedded = self.cluster_dir.as_ref().map(|dir| dir.to_string_lossy());
        self.store.as_deref().or(embedded.as_deref()).unwrap_or_default().trim_end_matches('/').to_owned()
    }
}
