//! Mapping is deterministic: a rerun of a chunk gives identical bytes, on whichever node it happens.

use std::fs::File;

use arrow::array::{ArrayRef, Float64Array, Int64Array, RecordBatch, StringArray};
use firstlight_compute::runs::encode;
use firstlight_model::api::{NewTable, SampleOptions, SampleShare, TableDefinition};
use firstlight_model::mix;
use firstlight_sql::{self as sql, Request};
use parquet::arrow::ArrowWriter;

use super::*;
use crate::scheduler::Priority;

const ROWS: u64 = 100_000;

#[tokio::test(flavor = "multi_thread")]
async fn a_chunk_has_the_same_bytes_on_nodes_with_different_threads_and_memory() {
    let folder = tempfile::tempdir().unwrap();
    let mut nodes = Vec::new();
    for (name, threads, memory) in [("small", 1, ByteSize::mib(128)), ("large", 7, ByteSize::gib(8))] {
        let settings = Settings::new(name.into(), folder.path().join(name), folder.path().into(), "token".into());
        nodes.push(Node::start(Settings { threads: Some(threads), memory, ..settings }).await.unwrap());
    }
    let catalog = &nodes[0].api.jobs.loader.catalog;
    let path = write_table(&folder);
    let definition = TableDefinition { path, ..TableDefinition::default() };
    let sampling = SampleOptions { sample: Some(SampleShare::Off), ..SampleOptions::default() };
    let attempt = crate::api::AddAttempt { id: None, replaces: Vec::new() };
    catalog
        .add("t", NewTable { definition, sampling, ..NewTable::default() }, &attempt, || async { Ok(()) })
        .await
        .unwrap();
    let request = Request {
        skip_planning_sample: false,
        skip_constants: false,
        former_now: None,
        edition: firstlight_model::SqlEdition::LATEST,
        sql: "SELECT k, s, sum(x), stddev(x), median(x), count(DISTINCT x) FROM t GROUP BY k, s".to_owned(),
        user: "analyst".to_owned(),
        submitted: Utc::now(),
        options: Options { reuse: false, ..Options::default() },
        placement: Default::default(),
        threads: 8,
    };
    let plan = Arc::new(sql::plan(&request, &catalog.latest(vec!["t".to_owned()]).await.unwrap().tables).unwrap());
    let chunk = plan.scan.in_order().next().unwrap();

    let mut outputs = Vec::new();
    for node in &nodes {
        let api = &node.api.jobs;
        // By the third time, the large node reads columns that it has kept decoded.
        for _ in 0..3 {
            let program = api.loader.program(&api.jobs.share(JobId(1), plan.clone())).await.unwrap();
            let page = api.loader.pool.run(Priority::Quick, async move { program.map(&chunk) }).await.unwrap().page;
            assert!(page.rows() > 1_000);
            outputs.push(encode(&page).unwrap());
        }
    }
    assert!(nodes[1].api.jobs.loader.catalog.decoded().bytes() > 8 * ROWS);
    assert!(outputs.iter().all(|output| *output == outputs[0]));
}

/// One block, with many keys, and floats whose plain sum would depend on their order.
fn write_table(folder: &TempDir) -> String {
    let draws = |salt| (0..ROWS).map(move |row| mix(salt, row));
    let floats = draws(3).map(|it| (it % 9 != 0).then(|| (it as i32 as f64) * 10f64.powi((it % 40) as i32 - 20)));
    let columns: [(&str, ArrayRef); 3] = [
        ("k", Arc::new(Int64Array::from_iter_values(draws(1).map(|it| (it % 3_000) as i64)))),
        ("s", Arc::new(StringArray::from_iter_values(draws(2).map(|it| format!("s{}", it % 5))))),
        ("x", Arc::new(Float64Array::from_iter(floats))),
    ];
    let (batch, path) = (RecordBatch::try_from_iter(columns).unwrap(), folder.path().join("t.parquet"));
    let mut writer = ArrowWriter::try_new(File::create(&path).unwrap(), batch.schema(), None).unwrap();
    writer.write(&batch).unwrap();
    writer.close().unwrap();
    path.to_str().unwrap().to_owned()
}
