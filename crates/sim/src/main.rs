//! Runs a range of seeds, or replays one with a trace.

use std::process::ExitCode;

use firstlight_sim::{Scenario, SeedReport};

fn main() -> ExitCode {
    let argument = std::env::args().nth(1).unwrap_or_default();
    let numbers: Result<Vec<u64>, _> = argument.split("..").map(str::parse).collect();
    let passed = match numbers.as_deref() {
        Ok(&[seed]) => replay(seed),
        Ok(&[first, end]) => {
            let report = SeedReport::of(first..end);
            print!("{report}");
            report.violations.is_empty()
        }
        _ => {
            eprintln!("give a range of seeds to run, such as 0..10000, or one seed to replay with a trace");
            return ExitCode::from(2);
        }
    };
    if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn replay(seed: u64) -> bool {
    let scenario = Scenario::random(seed);
    println!("{scenario:?}");
    let outcome = scenario.trace();
    println!("{:?}", outcome.marks);
    outcome.violation.inspect(|violation| println!("FAILED {violation}")).is_none()
}
