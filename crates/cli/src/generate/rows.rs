//! The rows of the reference tables: a month of shipment scans, and the depots that made them.
//!
//! Invariant: a row depends only on its position, the number of rows, the seed and the layout. So any thread can make
//! any row, and the same arguments always give the same rows.
//!
//! The log is in time order, as real logs are, and uneven on purpose: the busiest depot has about 11% of the scans,
//! late rates drift upward over the month, and on days 20 to 22 a storm quadruples them in one region.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{
    ArrayRef, BooleanArray, Decimal128Array, Float64Array, Int32Array, Int64Array, RecordBatch, StringArray,
    TimestampMicrosecondArray,
};
use arrow::error::ArrowError;

use super::layout::Layout;

pub const DEPOTS: u32 = 500;
const HUBS: u32 = 25;
const CUSTOMERS: u32 = 2_000_000;
const REGIONS: [&str; 8] = ["north", "south", "east", "west", "central", "coast", "islands", "metro"];
const STORM_REGION: u32 = 5;
const EVENTS: [&str; 6] = ["pickup", "inbound", "sorted", "outbound", "out_for_delivery", "delivered"];
const SERVICES: [&str; 8] = ["ground", "ground", "ground", "ground", "ground", "express", "express", "overnight"];

/// 2026-12-01 00:00:00.
const START_MICROS: i64 = 1_796_083_200_000_000;
const MINUTE_MICROS: i64 = 60_000_000;
const DAY_MICROS: f64 = 86_400e6;
const LOG_DAYS: f64 = 30.0;

/// With bad clocks, this share of the scans is dated 1970.
const BAD_CLOCK_SHARE: f64 = 1.0 / 200_000.0;
/// Incidents fall between these days of the log, in the week of `storm_week`, so that the reference queries meet them.
const INCIDENT_DAYS: Range<f64> = 18.0..25.0;

/// A synthetic log of scans. Each tick of its clock has six rows, one for each step of a shipment's journey.
pub struct ScanLog {
    rows: u64,
    seed: u64,
    ticks_per_step: u64,
    micros_per_tick: f64,
    bad_clock_share: f64,
    incidents: Incidents,
}

/// When each incident happens, in days from the start of the log. The ranges are empty if there are none.
#[derive(Default)]
struct Incidents {
    /// Charges are 100 times too large.
    overcharging: Range<f64>,
    /// Half of the scans have a service that is seen at no other time.
    new_service: Range<f64>,
    /// Half of all deliveries are late.
    gridlock: Range<f64>,
}

/// The separate random choices that make a row.
#[derive(Clone, Copy)]
enum Draw {
    StepOrder,
    Origin,
    Hub,
    Destination,
    Late,
    DepotLateRate,
    Customer,
    Service,
    Slack,
    Weighed,
    Weight,
    Charge,
    Scanner,
    BadClock,
    Delayed,
    Delay,
    IncidentStart,
}

struct ScanRow {
    time_micros: i64,
    shipment: i64,
    event: &'static str,
    depot: u32,
    customer: i32,
    service: &'static str,
    promised_micros: i64,
    weight_kg: Option<f64>,
    charge_cents: i128,
    scanner: i32,
}

impl ScanLog {
    /// A log of `rows` rows that covers 30 days, in which a shipment takes two.
    pub fn new(rows: u64, seed: u64, layout: Layout) -> Self {
        let ticks = (rows / 6).max(1);
        let mut log = ScanLog {
            rows,
            seed,
            ticks_per_step: ticks / 75,
            micros_per_tick: LOG_DAYS * DAY_MICROS / ticks as f64,
            bad_clock_share: if layout == Layout::BadClocks { BAD_CLOCK_SHARE } else { 0.0 },
            incidents: Incidents::default(),
        };
        if layout == Layout::Incidents {
            let incident = |id, days: f64| {
                let latest = INCIDENT_DAYS.end - INCIDENT_DAYS.start - days;
                let start = INCIDENT_DAYS.start + log.unit(id, Draw::IncidentStart) * latest;
                start..start + days
            };
            log.incidents = Incidents {
                overcharging: incident(0, 0.0015 * LOG_DAYS),
                new_service: incident(1, 3.0 / 24.0),
                gridlock: incident(2, 7.0 / 24.0),
            };
        }
        log
    }

    pub fn rows(&self) -> u64 {
        self.rows
    }

    /// The depot of the row at this position, for much less than the whole row costs.
    pub fn depot(&self, position: u64) -> u32 {
        let (step, shipment) = self.step_and_shipment(position);
        self.depot_at_step(step, shipment)
    }

    /// Two uniform numbers for a run of rows: which of them is stored late, and by how much.
    pub fn delay_draws(&self, run: u64) -> (f64, f64) {
        (self.unit(run, Draw::Delayed), self.unit(run, Draw::Delay))
    }

    /// The rows at these positions.
    pub fn batch(&self, positions: impl IntoIterator<Item = u64>) -> Result<RecordBatch, ArrowError> {
        let scans: Vec<ScanRow> = positions.into_iter().map(|position| self.scan(position)).collect();
        let scans = || scans.iter();
        let depot_names: Vec<String> = (0..=DEPOTS).map(depot_name).collect();
        let depots = StringArray::from_iter_values(scans().map(|scan| &depot_names[scan.depot as usize]));
        let charges = Decimal128Array::from_iter_values(scans().map(|scan| scan.charge_cents));
        table([
            ("scan_time", Arc::new(TimestampMicrosecondArray::from_iter_values(scans().map(|scan| scan.time_micros)))),
            ("shipment_id", Arc::new(Int64Array::from_iter_values(scans().map(|scan| scan.shipment)))),
            ("event", Arc::new(StringArray::from_iter_values(scans().map(|scan| scan.event)))),
            ("depot", Arc::new(depots)),
            ("customer_id", Arc::new(Int32Array::from_iter_values(scans().map(|scan| scan.customer)))),
            ("service", Arc::new(StringArray::from_iter_values(scans().map(|scan| scan.service)))),
            (
                "promised_time",
                Arc::new(TimestampMicrosecondArray::from_iter_values(scans().map(|scan| scan.promised_micros))),
            ),
            ("weight_kg", Arc::new(Float64Array::from_iter(scans().map(|scan| scan.weight_kg)))),
            ("charge", Arc::new(charges.with_precision_and_scale(12, 2)?)),
            ("scanner_id", Arc::new(Int32Array::from_iter_values(scans().map(|scan| scan.scanner)))),
        ])
    }

    fn step_and_shipment(&self, position: u64) -> (u64, u64) {
        let tick = position / 6;
        let step = (position + (self.unit(tick, Draw::StepOrder) * 6.0) as u64) % 6;
        // A shipment is numbered by the tick at which it is delivered.
        (step, tick + (5 - step) * self.ticks_per_step)
    }

    fn depot_at_step(&self, step: u64, shipment: u64) -> u32 {
        let draw = match step {
            0 | 1 => Draw::Origin,
            2 | 3 => Draw::Hub,
            _ => Draw::Destination,
        };
        zipf(self.unit(shipment, draw), DEPOTS)
    }

    fn scan(&self, position: u64) -> ScanRow {
        let tick = position / 6;
        let (step, shipment) = self.step_and_shipment(position);
        let unit = |draw| self.unit(shipment, draw);
        let exponential = |draw| -(1.0 - unit(draw)).ln();

        let destination = zipf(unit(Draw::Destination), DEPOTS);
        let depot = self.depot_at_step(step, shipment);
        let (day, delivery_day) = (self.day(tick), self.day(shipment));
        let late = unit(Draw::Late) < self.late_rate(destination, delivery_day);
        let slack_minutes = (2 + (240.0 * exponential(Draw::Slack)) as i64) * if late { -1 } else { 1 };
        let weighed = unit(Draw::Weighed) >= 0.01;
        let has_bad_clock = self.bad_clock_share > 0.0 && self.unit(position, Draw::BadClock) < self.bad_clock_share;
        let has_new_service = self.incidents.new_service.contains(&day) && unit(Draw::Service) < 0.5;
        let charge_factor = if self.incidents.overcharging.contains(&day) { 100 } else { 1 };
        ScanRow {
            // A bad clock was reset to 1970 when the log began.
            time_micros: if has_bad_clock { 0 } else { START_MICROS } + self.micros(tick) / 1000 * 1000,
            shipment: (shipment * 48_271 % 999_999_999_989) as i64,
            event: EVENTS[step as usize],
            depot,
            customer: zipf(unit(Draw::Customer), CUSTOMERS) as i32,
            service: if has_new_service { "same_day" } else { SERVICES[(unit(Draw::Service) * 8.0) as usize] },
            promised_micros: START_MICROS + (self.micros(shipment) / MINUTE_MICROS + slack_minutes) * MINUTE_MICROS,
            weight_kg: weighed.then(|| ((0.1 + 4.0 * exponential(Draw::Weight)) * 100.0).round() / 100.0),
            charge_cents: charge_factor
                * i128::from((4.0 / (1.0 - unit(Draw::Charge)).powf(0.4) * 100.0).round() as i64),
            scanner: (depot * 100 + (self.unit(position, Draw::Scanner) * 100.0) as u32) as i32,
        }
    }

    fn late_rate(&self, depot: u32, day: f64) -> f64 {
        if self.incidents.gridlock.contains(&day) {
            return 0.5;
        }
        let usual = (0.02 + 0.10 * self.unit(depot.into(), Draw::DepotLateRate)) * (0.7 + 0.02 * day);
        let in_storm = depot % 8 == STORM_REGION && (20.0..=23.0).contains(&day);
        if in_storm { usual * 4.0 } else { usual }
    }

    fn day(&self, tick: u64) -> f64 {
        tick as f64 * self.micros_per_tick / DAY_MICROS
    }

    fn micros(&self, tick: u64) -> i64 {
        (tick as f64 * self.micros_per_tick).round_ties_even() as i64
    }

    /// A uniform number in `[0, 1)` from a counter-based generator: a pure function of the arguments and the seed.
    fn unit(&self, id: u64, draw: Draw) -> f64 {
        const PRIME: u64 = 1_000_000_007;
        (hash_integer((hash_integer(id * 64 + draw as u64) / 4).wrapping_add(self.seed)) % PRIME) as f64 / PRIME as f64
    }
}

/// Every depot, with its region.
pub fn depots() -> Result<RecordBatch, ArrowError> {
    let ranks = || 1..=DEPOTS;
    table([
        ("depot", Arc::new(StringArray::from_iter_values(ranks().map(depot_name)))),
        ("region", Arc::new(StringArray::from_iter_values(ranks().map(|rank| REGIONS[rank as usize % 8])))),
        ("is_hub", Arc::new(BooleanArray::from_iter(ranks().map(|rank| Some(rank <= HUBS))))),
    ])
}

fn table<const N: usize>(columns: [(&str, ArrayRef); N]) -> Result<RecordBatch, ArrowError> {
    RecordBatch::try_from_iter_with_nullable(columns.map(|(name, values)| (name, values, true)))
}

pub fn depot_name(rank: u32) -> String {
    format!("D{rank:03}")
}

/// A rank in `1..=ranks` whose frequency falls as 1/rank.
fn zipf(unit: f64, ranks: u32) -> u32 {
    f64::from(ranks + 1).powf(unit) as u32
}

/// Gives the values of DuckDB's `hash` of an integer, so that the SQL definition of this data checks it row for row.
fn hash_integer(x: u64) -> u64 {
    let round = |x: u64| (x ^ (x >> 32)).wrapping_mul(0xd6e8_feb8_6659_fd93);
    let x = round(round(x));
    x ^ (x >> 32)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_range_is_the_same_however_it_is_reached() {
        let log = ScanLog::new(1000, 7, Layout::InOrder);
        assert_eq!(log.batch(0..1000).unwrap().slice(401, 99), log.batch(401..500).unwrap());
        assert_ne!(ScanLog::new(1000, 8, Layout::InOrder).batch(401..500).unwrap(), log.batch(401..500).unwrap());
    }

    #[test]
    fn the_log_is_in_time_order_and_skewed() {
        let log = ScanLog::new(60_000, 1, Layout::InOrder);
        let scans: Vec<ScanRow> = (0..60_000).map(|position| log.scan(position)).collect();
        assert!(scans.is_sorted_by_key(|scan| scan.time_micros));
        assert_eq!(scans.iter().filter(|scan| scan.event == "delivered").count(), 10_000);
        assert!((6000..7400).contains(&scans.iter().filter(|scan| scan.depot == 1).count()));
    }
}
