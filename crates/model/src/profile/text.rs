//! A profile for people to read, as `EXPLAIN ANALYZE` and `firstlight progress` show it.

use bytesize::ByteSize;

use super::{Cause, NodeProfile, Profile, Usage, Waits, WorkPhase};

impl Cause {
    /// Why a node was the last to finish, as a clause about that node.
    fn meaning(self) -> &'static str {
        match self {
            Cause::SlowNode => "it was slower than the others",
            Cause::HotKey => "it had the largest partition",
            Cause::MoreWork => "it had more to do",
            Cause::LateStart => "it began late",
            Cause::BusyThreads => "other work had its threads",
            Cause::SlowStore => "it waited for the object store",
            Cause::SlowMetadata => "it waited for the metadata store",
            Cause::SlowReducer => "it waited for reducers",
            Cause::OtherNodes => "it waited for other nodes",
        }
    }
}

impl Profile {
    /// The whole profile, line by line.
    pub fn lines(&self) -> Vec<String> {
        let Usage { rows, reused_chunks, reused_answers, messages, wait_us, .. } = self.total;
        let moments = [("planned", Some(self.planned_us))]
            .into_iter()
            .chain([("first estimate", self.first_estimate_us), ("usable", self.usable_us)])
            .filter_map(|(what, at)| Some(format!("{what} at {}", time(at?))));
        let [memory, disk, store, sent, spilled, peak] = [
            self.total.memory_bytes,
            self.total.disk_bytes,
            self.total.store_bytes,
            self.total.sent_bytes,
            self.total.spilled_bytes,
            self.peak_memory_bytes,
        ]
        .map(ByteSize);
        let nodes = if self.node_count == 1 { "1 node".to_owned() } else { format!("{} nodes", self.node_count) };
        let mut lines = vec![
            format!("Time: {}; {}.", time(self.elapsed_us), Vec::from_iter(moments).join(", ")),
            format!("CPU: {}, on {nodes}.", time(self.total.cpu_us.total())),
            format!("Read: {rows} rows; {memory} from memory, {disk} from disk, {store} from object stores."),
            format!("Sent: {sent}, and {messages} messages. Spilled: {spilled}. Peak memory on a node: {peak}."),
            format!("Waited, over all nodes: {}.", waits(wait_us)),
        ];
        lines.extend(
            (reused_chunks > 0).then(|| format!("Reused: {reused_chunks} chunks that earlier jobs had mapped.")),
        );
        lines.extend((reused_answers > 0).then(|| "Reused: the whole answer of an earlier job.".to_owned()));
        lines.extend(self.lag_us.map(|lag_us| format!("Behind its stream by {}.", time(lag_us))));
        lines.extend(self.findings.iter().map(|finding| finding.message.clone()));
        for table in [self.table_of_phases(), self.table_of_nodes()] {
            lines.extend((table.len() > 1).then(|| [String::new()].into_iter().chain(table)).into_iter().flatten());
        }
        lines
    }

    fn table_of_phases(&self) -> Vec<String> {
        let rows = self.phases.iter().map(|it| {
            let last = it.why_last.map_or(it.last.clone(), |why| format!("{}: {}", it.last, why.meaning()));
            let cpu = time(self.total.cpu_us.of(it.phase));
            let [half, most, all] = [it.half_us, it.most_us, it.all_us].map(time);
            [it.phase.name().to_owned(), cpu, it.node_count.to_string(), half, most, all, last]
        });
        table(["phase", "cpu", "nodes", "half done", "90% done", "all done", "last"], rows)
    }

    fn table_of_nodes(&self) -> Vec<String> {
        let row = |it: &NodeProfile| {
            let (usage, end) = (it.used.usage, |phase| it.span(phase).map_or("-".to_owned(), |(_, end)| time(end)));
            let read_bytes = usage.memory_bytes + usage.disk_bytes;
            let [read, sent] = [read_bytes, usage.sent_bytes].map(|bytes| ByteSize(bytes).to_string());
            let (cpu, rows) = (time(usage.cpu_us.total()), usage.rows.to_string());
            let longest = named(usage.wait_us).into_iter().max_by_key(|(_, us)| *us).filter(|(_, us)| *us > 0);
            let longest = longest.map_or("-".to_owned(), |(what, us)| format!("{} for {what}", time(us)));
            [it.node.clone(), cpu, rows, read, sent, end(WorkPhase::Map), end(WorkPhase::Reduce), longest]
        };
        table(["node", "cpu", "rows", "read", "sent", "mapped", "reduced", "longest wait"], self.nodes.iter().map(row))
    }
}

fn named(waits: Waits) -> [(&'static str, u64); 5] {
    [
        ("a thread", waits.thread),
        ("a turn", waits.turn),
        ("reducers", waits.reducer),
        ("object stores", waits.object_store),
        ("the metadata store", waits.metadata_store),
    ]
}

fn waits(waits: Waits) -> String {
    let some = named(waits).into_iter().filter(|(_, us)| *us > 0).map(|(what, us)| format!("{} for {what}", time(us)));
    some.reduce(|all, one| format!("{all}, {one}")).unwrap_or_else(|| "for nothing".to_owned())
}

fn time(us: u64) -> String {
    match us {
        0..10_000 => format!("{:.1} ms", us as f64 / 1e3),
        10_000..1_000_000 => format!("{} ms", us / 1000),
        _ => format!("{:.2} s", us as f64 / 1e6),
    }
}

/// The first and last columns are words, and the others figures.
fn table<const N: usize>(names: [&str; N], rows: impl Iterator<Item = [String; N]>) -> Vec<String> {
    let rows = Vec::from_iter([names.map(str::to_owned)].into_iter().chain(rows));
    let widths: [usize; N] = std::array::from_fn(|column| rows.iter().map(|row| row[column].len()).max().unwrap_or(0));
    let line = |row: &[String; N]| {
        let cells = row.iter().zip(widths).enumerate().map(|(column, (cell, width))| match column {
            0 => format!("{cell:width$}"),
            _ if column == N - 1 => cell.clone(),
            _ => format!("{cell:>width$}"),
        });
        Vec::from_iter(cells).join("  ")
    };
    rows.iter().map(line).collect()
}
