//! Times the reading of a table's blocks on one thread: `read_blocks PATH [COLUMN ...]`.

use std::error::Error;
use std::hint::black_box;
use std::time::{Duration, Instant};

use firstlight_model::api::TableDefinition;
use firstlight_storage::tables::Table;

/// As in the product.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const MOST_BLOCKS: u32 = 200;
const PASSES: usize = 7;

fn main() -> Result<(), Box<dyn Error>> {
    let mut arguments = std::env::args().skip(1);
    let path = arguments.next().ok_or("usage: read_blocks PATH [COLUMN ...]")?;

    let started = Instant::now();
    let table = Table::index(&TableDefinition { path, ..TableDefinition::default() })?;
    let (indexing, bytes, started) = (started.elapsed(), table.to_bytes(), Instant::now());
    Table::from_bytes(&bytes)?;
    let (blocks, size, decoding) = (table.block_count(), bytes.len(), started.elapsed());
    println!("{blocks} blocks, indexed in {indexing:.1?}; the index has {size} bytes, and decodes in {decoding:.1?}");

    let columns = arguments.map(|name| table.schema().index_of(&name)).collect::<Result<Vec<_>, _>>()?;
    let sample: Vec<u32> = (0..blocks).step_by(blocks.div_ceil(MOST_BLOCKS).max(1) as usize).collect();
    let mut passes: Vec<Duration> = Vec::new();
    for _ in 0..PASSES {
        let started = Instant::now();
        for &block in &sample {
            for batch in table.batches(block, &columns)? {
                black_box(batch?);
            }
        }
        passes.push(started.elapsed() / sample.len().max(1) as u32);
    }
    let first = passes[0];
    passes.sort();
    println!("a block: first pass {first:.2?}, median {:.2?}, best {:.2?}", passes[PASSES / 2], passes[0]);
    Ok(())
}
