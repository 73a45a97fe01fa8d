//! `firstlight stream send`: standard input, sent to a stream in batches.
//!
//! Invariant: the input is always some lines that are stored, then at most one batch that may be, and then lines that
//! are not. A [`Position`] says where those parts meet, and a send that is cut short prints it, so that another can go
//! on from there and store each line once. One batch at a time also keeps a backfill in order.
//!
//! A last line with no line break that is not JSON may have been torn by the end of its writer. No position that is
//! printed covers it, since the same input may have the whole record there.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Write};
use std::os::fd::AsFd;
use std::process::ExitCode;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, thread};

use anyhow::{Context, Result, bail, ensure};
use firstlight_client::{BatchKey, Client, Error};
use firstlight_model::stream::UnknownKeys;
use parking_lot::{Condvar, Mutex, MutexGuard};
use serde::de::IgnoredAny;
use tokio::sync::Notify;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::output::{self, counted};
use crate::signals::{INTERRUPTED, Signals};

/// The most that one read takes, which is all that a pipe holds.
const READ_BYTES: usize = 64 << 10;

/// A batch holds whatever was read while the previous one was in flight, up to this size, or else one longer line.
const BATCH_BYTES: usize = 2 << 20;

/// A node refuses a batch with more rejected lines than this, and would do so again at every `--resume`.
const BATCH_LINES_MAX: usize = 100_000;

/// Reading pauses at this many unconfirmed bytes, unless they are all one line.
const READ_AHEAD_BYTES: usize = 2 * BATCH_BYTES;

/// Input with no line break in this many bytes is not JSON lines. No node would take such a line.
const LINE_BYTES_MAX: usize = 64 << 20;

/// After a signal, how long to wait for what the input's writer had written by then.
const LAST_READ_WAIT: Duration = Duration::from_millis(200);

/// How many rejected lines are printed. All of them can be queried in `NAME_rejected`.
const SHOWN_REJECTIONS: u64 = 10;

/// How far a send has got. As text it is `STORED`, or `STORED:LINES:KEY` while a batch is in flight.
#[derive(Clone, Copy, Default)]
pub struct Position {
    stored_lines: u64,
    /// The number of lines and the key of the batch that follows those.
    in_flight: Option<(usize, BatchKey)>,
}

/// What has been read and is not known to be stored, shared between the reader's thread and the sender.
#[derive(Default)]
struct Backlog {
    state: Mutex<BacklogState>,
    has_grown: Notify,
    has_shrunk: Condvar,
}

#[derive(Default)]
struct BacklogState {
    position: Position,
    /// The input after the stored lines.
    bytes: Vec<u8>,
    /// How many of those bytes are whole lines.
    whole_bytes: usize,
    /// How the reader ended, once it has.
    end: Option<Result<()>>,
    is_all_stored: bool,
    /// Whether the batch in flight has been found too old to be sent again.
    has_expired: bool,
    /// The position before a torn last line, once that line is being sent to be rejected.
    before_torn_line: Option<Position>,
}

/// Sends standard input from `start` on. At a first signal it stops reading, and still sends what it has read.
pub async fn send(client: &Client, stream: &str, start: Position) -> Result<ExitCode> {
    // Discover the other nodes first, so that a batch can fail over to them.
    client.nodes().await?;
    client.follow_members();
    // This check comes before the input is read, so that a refusal takes nothing from a pipe.
    if let Some((lines, key)) = start.in_flight
        && key.has_expired(client.time(stream).await?)
    {
        bail!("{}", start.advice_once_expired(lines));
    }
    let input = File::from(io::stdin().as_fd().try_clone_to_owned()?);
    let can_be_read_again = input.metadata()?.is_file();
    let (signals, backlog) = (Signals::listen_for_any_stop()?, Arc::new(Backlog::default()));
    backlog.state.lock().position = start;
    let (left, filled, stop) = (backlog.clone(), backlog.clone(), signals.interrupt());
    // The lock is kept until the process has ended, so that no batch starts beyond the position that is printed.
    signals.at_exit(move || MutexGuard::leak(left.state.lock()).report_unless_done(can_be_read_again));
    thread::spawn(move || {
        let end = filled.read(input, start.stored_lines, &stop).context("cannot read standard input");
        filled.state.lock().end = Some(end);
        filled.has_grown.notify_one();
    });

    let (mut accepted, mut rejected, mut unknown_keys) = (0, 0, UnknownKeys::default());
    let mut lines_max = BATCH_LINES_MAX;
    while let Some((lines, body)) = backlog.next_batch(lines_max, &signals).await? {
        let (bytes, before) = (body.len(), backlog.state.lock().position.stored_lines);
        let time = client.time(stream).await?;
        let (_, key) = *backlog.state.lock().position.in_flight.get_or_insert_with(|| (lines, BatchKey::random(time)));
        match client.send_batch(stream, key, time, body).await {
            Ok(reply) => {
                backlog.confirm(lines, bytes);
                for (rejection, _) in reply.rejected.iter().zip(rejected..SHOWN_REJECTIONS) {
                    output::note(format!("line {} was rejected: {}", before + rejection.line, rejection.why));
                }
                if unknown_keys.merge(&reply.unknown_keys) {
                    output::note(format!("warning: {stream}: {}", unknown_keys.warning()));
                }
                accepted += reply.accepted;
                rejected += reply.rejected.len() as u64;
                lines_max = BATCH_LINES_MAX.min(lines_max + lines_max / 8 + 1);
            }
            // Every node refuses such a batch, so no attempt has stored it, and its lines are free to be cut anew.
            Err(Error::TooLarge(why)) => {
                backlog.state.lock().position.in_flight = None;
                ensure!(lines > 1, "line {0} is too large: {why}. `--resume {0}` leaves it out", before + 1);
                lines_max = lines / 2;
            }
            Err(error) => {
                backlog.state.lock().has_expired = matches!(error, Error::Expired);
                return Err(error.into());
            }
        }
    }
    backlog.state.lock().is_all_stored = !signals.is_interrupted();
    let others = (rejected > 0).then(|| format!(" {stream}_rejected has the other {}.", counted(rejected, "line")));
    output::print([format!("Stored {} in {stream}.{}", counted(accepted, "record"), others.unwrap_or_default())])?;
    if signals.is_interrupted() {
        return Ok(INTERRUPTED.into());
    }
    ensure!(
        accepted > 0 || rejected == 0,
        "every line was rejected: `SELECT why FROM {stream}_rejected` has the causes"
    );
    Ok(ExitCode::SUCCESS)
}

impl Backlog {
    /// Reads the input after its first `skipped_lines`, until it ends or `stop` is cancelled.
    fn read(&self, input: File, skipped_lines: u64, stop: &CancellationToken) -> Result<()> {
        let mut input = BufReader::with_capacity(READ_BYTES, input);
        for _ in 0..skipped_lines {
            ensure!(input.skip_until(b'\n')? > 0, "it has fewer lines than --resume leaves out");
        }
        loop {
            let is_last = stop.is_cancelled();
            let read = match input.fill_buf() {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
                read => read?,
            };
            let (count, mut state) = (read.len(), self.state.lock());
            if count == 0 {
                if !stop.is_cancelled() && is_json(&state.bytes[state.whole_bytes..]) {
                    state.append(b"\n");
                }
                return Ok(());
            }
            state.append(read);
            input.consume(count);
            self.has_grown.notify_one();
            ensure!(state.bytes.len() - state.whole_bytes < LINE_BYTES_MAX, "a line of it is longer than 64 MiB");
            if is_last {
                return Ok(());
            }
            self.has_shrunk.wait_while(&mut state, |state| state.is_full());
        }
    }

    /// Waits for the next batch. Returns its number of lines and its bytes, or `None` once all that will be read is
    /// stored.
    async fn next_batch(&self, lines_max: usize, signals: &Signals) -> Result<Option<(usize, Vec<u8>)>> {
        if let Some(batch) = self.next_whole_lines(lines_max, signals).await? {
            return Ok(Some(batch));
        }
        // What is left is a torn line. A signal that ended its writer may have yet to be noticed here.
        let is_all_sent = self.state.lock().bytes.is_empty();
        if is_all_sent || signals.unless_interrupted(sleep(LAST_READ_WAIT)).await.is_none() {
            return Ok(None);
        }
        let mut state = self.state.lock();
        state.before_torn_line = Some(state.position);
        state.append(b"\n");
        Ok(state.cut_batch(lines_max))
    }

    async fn next_whole_lines(&self, lines_max: usize, signals: &Signals) -> Result<Option<(usize, Vec<u8>)>> {
        loop {
            {
                let mut state = self.state.lock();
                if let Some(batch) = state.cut_batch(lines_max) {
                    return Ok(Some(batch));
                }
                if state.end.is_some() || state.is_full() {
                    state.end = state.end.take().transpose()?.map(Ok);
                    let is_short = state.position.in_flight.is_some() && !signals.is_interrupted();
                    ensure!(!is_short, "this is not the input of the send that printed the position for --resume");
                    return Ok(None);
                }
            }
            tokio::select! {
                biased;
                () = self.has_grown.notified() => {}
                () = async { signals.interrupted().await; sleep(LAST_READ_WAIT).await } => return Ok(None),
            }
        }
    }

    /// Records that the batch in flight is stored.
    fn confirm(&self, lines: usize, bytes: usize) {
        let mut state = self.state.lock();
        state.position = Position { stored_lines: state.position.stored_lines + lines as u64, in_flight: None };
        state.bytes.drain(..bytes);
        state.whole_bytes -= bytes;
        self.has_shrunk.notify_one();
    }
}

impl BacklogState {
    fn append(&mut self, read: &[u8]) {
        if let Some(last) = read.iter().rposition(|&byte| byte == b'\n') {
            self.whole_bytes = self.bytes.len() + last + 1;
        }
        self.bytes.extend_from_slice(read);
    }

    fn is_full(&self) -> bool {
        self.bytes.len() >= READ_AHEAD_BYTES && self.whole_bytes > 0
    }

    /// The batch that an earlier send left in flight, or else a new one. `None` if its lines have yet to be read.
    fn cut_batch(&self, lines_max: usize) -> Option<(usize, Vec<u8>)> {
        let lines = self.bytes[..self.whole_bytes].split_inclusive(|&byte| byte == b'\n');
        let mut ends = (1..).zip(lines.scan(0, |end, line| {
            *end += line.len();
            Some(*end)
        }));
        let (lines, end) = match self.position.in_flight {
            Some((lines, _)) => ends.nth(lines - 1)?,
            None => {
                let fitting = ends.take_while(|&(lines, end)| lines == 1 || lines <= lines_max && end <= BATCH_BYTES);
                fitting.last()?
            }
        };
        Some((lines, self.bytes[..end].to_vec()))
    }

    /// Says how to go on, and saves the lines that exist nowhere else, since they were taken from a pipe.
    fn report_unless_done(&self, can_be_read_again: bool) {
        if self.is_all_stored {
            return;
        }
        let position = self.before_torn_line.unwrap_or(self.position);
        let known =
            format!("Only the first {} of the input are known to be stored.", counted(position.stored_lines, "line"));
        let advice = match position.in_flight {
            Some((lines, _)) if self.has_expired => position.advice_once_expired(lines),
            _ => format!("To store the rest once, send the same input with `--resume {position}`"),
        };
        output::note(format!("{known} {advice}."));
        if !can_be_read_again && self.whole_bytes > 0 && self.before_torn_line.is_none() {
            let position = Position { stored_lines: 0, ..position };
            output::note(match save(&self.bytes[..self.whole_bytes]) {
                Ok(path) => {
                    format!("Or, for just the lines that were read after those: `--resume {position} < {path}`.")
                }
                Err(error) => format!("The lines that were read after those could not be saved: {error}."),
            });
        }
    }
}

/// Whether `line` is a whole JSON value, as no shorter part of a record is.
fn is_json(line: &[u8]) -> bool {
    serde_json::from_slice::<IgnoredAny>(line.trim_ascii()).is_ok()
}

/// Writes `lines` to a new file that only its owner can read, and returns its path.
fn save(lines: &[u8]) -> Result<String> {
    let mut file = tempfile::Builder::new().prefix("firstlight-unsent-").suffix(".jsonl").tempfile()?;
    file.write_all(lines)?;
    Ok(file.keep()?.1.display().to_string())
}

impl Position {
    /// What to do if the stream may have forgotten the key of the `lines` in flight.
    fn advice_once_expired(&self, lines: usize) -> String {
        let (stored, last) = (self.stored_lines, self.stored_lines + lines as u64);
        format!(
            "Lines {} to {last} were sent too long ago to be sent again safely. The stream has all of them or none: look, \
             and give `--resume {last}` if it has them, or `--resume {stored}` if not",
            stored + 1
        )
    }
}

impl fmt::Display for Position {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.in_flight {
            Some((lines, key)) => write!(f, "{}:{lines}:{key}", self.stored_lines),
            None => write!(f, "{}", self.stored_lines),
        }
    }
}

impl FromStr for Position {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Position, Self::Err> {
        let parse = || {
            let (stored_lines, in_flight) = match text.split(':').collect::<Vec<_>>()[..] {
                [stored] => (stored, None),
                [stored, lines, key] => {
                    (stored, Some((lines.parse().ok().filter(|&lines| lines > 0)?, key.parse().ok()?)))
                }
                _ => return None,
            };
            Some(Position { stored_lines: stored_lines.parse().ok()?, in_flight })
        };
        parse().ok_or("give the position that `stream send` printed, or a number of lines to leave out")
    }
}
