//! Runs a range of seeds, replays one with a trace, or measures a cluster under load.

use std::process::ExitCode;

use firstlight_sim::{Load, Scenario, SeedReport};

fn main() -> ExitCode {
    let argument = std::env::args().nth(1).unwrap_or_default();
    if argument == "load" {
        return measure_load();
    }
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

fn measure_load() -> ExitCode {
    let numbers: Result<Vec<u32>, _> = std::env::args().skip(2).map(|it| it.parse()).collect();
    let load = match numbers.as_deref() {
        Ok(&[nodes @ 1..=u32::MAX, times, ref rest @ ..]) if rest.len() <= 4 => {
            let usual = Load::working_day(nodes, times);
            Load {
                seed: rest.first().map_or(usual.seed, |&seed| seed.into()),
                heavy_jobs: rest.get(1).copied().unwrap_or(usual.heavy_jobs),
                is_sample_cold: rest.get(2) == Some(&1),
                is_virtual: rest.get(3) == Some(&1),
                ..usual
            }
        }
        _ => {
            eprintln!("usage: load NODES TIMES_CAPACITY [SEED [HEAVY_JOBS [COLD_SAMPLE [VIRTUAL_MACHINES]]]]");
            eprintln!("the last two are 0 or 1; with TIMES_CAPACITY 0, one job runs alone");
            return ExitCode::from(2);
        }
    };
    print!("{load:?}\n{}", if load.times_capacity == 0 { load.run_alone() } else { load.run() });
    ExitCode::SUCCESS
}
