//! The `firstlight` command.

mod generate;

use std::ops::ControlFlow;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A pipelined MapReduce engine: estimates at once, which tighten until they are exact.
#[derive(Parser)]
#[command(name = "firstlight", version)]
enum Command {
    /// Write a month of made-up shipment scans, and their depots, as Parquet
    Generate(generate::Dataset),
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Generate(dataset) => dataset.write(&|_| ControlFlow::Continue(())),
    }
}
