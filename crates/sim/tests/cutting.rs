//! Ragged cuts against whole rounds. To see the figures: `cargo test --release --test cutting -- --ignored --nocapture`.

use std::time::Duration;

use firstlight_sim::{FOREVER, Fault, Harm, Moment, Outcome, Scenario, Victim};
use rayon::prelude::*;

const USABLE_CHUNKS: usize = 96;

#[test]
#[ignore = "a measurement"]
fn the_two_ways_to_cut() {
    for (nodes, tellings) in [(8, 40), (400, 16)] {
        for harm in [None, Some(Harm::Slow), Some(Harm::Freeze), Some(Harm::Crash)] {
            for whole_rounds in [false, true] {
                let tell = |seed| {
                    let victim = Victim::Seats(1..1 + nodes / 100 + 1);
                    let fault =
                        |harm| Fault { moment: Moment::Start, delay: Duration::ZERO, victim, harm, lasts: FOREVER };
                    let scenario = Scenario { nodes, threads: 1, maps: 8 * nodes, reducers: 1, ..Scenario::calm(seed) };
                    let outcome = Scenario {
                        chunks: 400 * nodes,
                        map_time: Duration::from_millis(20),
                        reduce_time: Duration::from_millis(5),
                        unevenness_percent: 100,
                        settled_percent: if nodes == 8 { 4 } else { 0 },
                        faults: harm.map(fault).into_iter().collect(),
                        whole_rounds,
                        ..scenario
                    }
                    .run();
                    assert_eq!(outcome.violation, None);
                    outcome
                };
                let outcomes: Vec<Outcome> = (0..tellings).into_par_iter().map(tell).collect();
                let usable = |it: &Outcome| *it.shown.iter().find(|shown| shown.1 >= USABLE_CHUNKS).unwrap();
                let figure = |of: &dyn Fn(&Outcome) -> f64| {
                    let mut figures: Vec<f64> = outcomes.iter().map(of).collect();
                    figures.sort_by(f64::total_cmp);
                    format!("{:.2} ({:.2})", figures[figures.len() / 2], figures[figures.len() - 1])
                };
                println!(
                    "{nodes} nodes, {harm:?}, whole {whole_rounds}: usable {}, gap {}, exact {}, in order {}, slices {}",
                    figure(&|it| usable(it).0.as_secs_f64()),
                    figure(&|it| it.longest_refresh_gap().as_secs_f64()),
                    figure(&|it| it.ended_at.unwrap().as_secs_f64()),
                    figure(&|it| usable(it).2 as f64 / usable(it).1 as f64),
                    figure(&|it| it.slices as f64),
                );
            }
        }
    }
}
