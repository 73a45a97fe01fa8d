//! Moments by the method of random groups, for sampled rows whose products cannot be added up row by row.
//!
//! A join may turn one sampled row into several. They were drawn together, so they are one *cluster*, and must be added
//! up before they are squared. After a shuffle they may be on different nodes, where that cannot be done. So each
//! sampled row is first assigned at random to one of [`REPLICATES`] groups, and only each group's totals are recorded.
//! Totals add up across pages and nodes, and the spread between the groups estimates the clusters' moments without bias.
//!
//! In a sample of keys, all the rows of a key are one cluster, and the key's rank picks their random group.

/// How many random groups there are. The width of an interval from this many has a standard error of 9%.
pub const REPLICATES: usize = 64;

const COUNT: f64 = REPLICATES as f64;

/// One quantity's total in each random group.
pub(super) type ReplicateTotals = [f64; REPLICATES];

/// An estimate of the sum, over the clusters, of the product of two quantities.
pub(super) fn sum_of_products(one: &ReplicateTotals, other: &ReplicateTotals) -> f64 {
    deviations(one).zip(deviations(other)).map(|(a, b)| a * b).sum::<f64>() * COUNT / (COUNT - 1.0)
}

/// An estimate of the sum, over the clusters, of a quantity's cube.
pub(super) fn sum_of_cubes(totals: &ReplicateTotals) -> f64 {
    deviations(totals).map(|it| it.powi(3)).sum::<f64>() * COUNT * COUNT / ((COUNT - 1.0) * (COUNT - 2.0))
}

/// The size of the cluster that the average row is in, given each random group's count of rows. It is at least one.
pub(super) fn cluster_size(counts: &ReplicateTotals) -> f64 {
    (sum_of_products(counts, counts) / counts.iter().sum::<f64>()).max(1.0)
}

fn deviations(totals: &ReplicateTotals) -> impl Iterator<Item = f64> {
    let mean = totals.iter().sum::<f64>() / COUNT;
    totals.iter().map(move |total| total - mean)
}

#[cfg(test)]
mod tests {
    use firstlight_model::mix;

    use super::*;

    #[test]
    fn random_groups_give_the_moments_of_clusters_on_average() {
        const TRIALS: u64 = 20_000;
        let clusters = [1.0, 1.0, 2.0, 3.0, 5.0, 8.0, 40.0];
        let mut mean = [0.0; 2];
        for trial in 0..TRIALS {
            let mut totals = [0.0; REPLICATES];
            clusters.iter().zip(0..).for_each(|(it, place)| totals[mix(trial, place) as usize % REPLICATES] += it);
            mean[0] += sum_of_products(&totals, &totals) / TRIALS as f64;
            mean[1] += sum_of_cubes(&totals) / TRIALS as f64;
        }
        let exact = [2, 3].map(|power| clusters.iter().map(|it| f64::powi(*it, power)).sum::<f64>());
        assert!(mean.iter().zip(exact).all(|(mean, exact)| (mean / exact - 1.0).abs() < 0.005), "{mean:?}");
    }
}
