//! Covariances and correlations: their gradients, and how far a few unseen rows could move them.

use firstlight_compute::aggregate::Paired;

use super::block_statistics::ValueRange;

/// The means and the second moments of one group's two arguments.
pub(super) struct PairMoments {
    measures: Paired,
    means: [f64; 2],
    covariance: f64,
    /// Present for a correlation.
    variances: Option<[f64; 2]>,
}

impl PairMoments {
    /// `total` gives each measure's total over the group.
    pub(super) fn new(measures: Paired, total: impl Fn(usize) -> f64) -> PairMoments {
        let mean = |measure: usize| total(measure) / total(measures.count);
        let means @ [x, y] = measures.sums.map(mean);
        let variances = measures.squares.map(|[xx, yy]| [mean(xx) - x * x, mean(yy) - y * y]);
        PairMoments { measures, means, covariance: mean(measures.products) - x * y, variances }
    }

    /// The call's derivatives by its measures, in a group of so many `rows`.
    pub(super) fn gradient(&self, rows: f64) -> Vec<(usize, f64)> {
        let (Paired { count, sums, products, squares, .. }, [x, y]) = (self.measures, self.means);
        let mut terms = vec![(sums[0], -y), (sums[1], -x), (count, x * y - self.covariance), (products, 1.0)];
        let mut divisor = rows;
        if let Some((squares, variances)) = squares.zip(self.variances) {
            for (side, mean) in self.means.into_iter().enumerate() {
                let by_variance = -0.5 * self.covariance / variances[side];
                terms[side].1 -= by_variance * 2.0 * mean;
                terms[2].1 += by_variance * (mean * mean - variances[side]);
                terms.push((squares[side], by_variance));
                divisor *= variances[side].sqrt();
            }
        }
        terms.into_iter().map(|(measure, slope)| (measure, slope / divisor)).collect()
    }

    /// How far down and up the call would move if this `share` of the group lay at the worst point within `ranges`.
    pub(super) fn room(&self, share: f64, ranges: [ValueRange; 2]) -> (f64, f64) {
        let [xs, ys] = [0, 1].map(|side| [ranges[side].low, ranges[side].high].map(|end| end - self.means[side]));
        let mut points = Vec::from_iter(xs.into_iter().flat_map(|x| ys.map(|y| (x, y))));
        // A covariance is furthest at a corner. A correlation also turns once along each edge.
        if let Some([of_x, of_y]) = self.variances {
            points.extend(xs.map(|x| (x, (x * of_y / self.covariance).max(ys[0]).min(ys[1]))));
            points.extend(ys.map(|y| ((y * of_x / self.covariance).max(xs[0]).min(xs[1]), y)));
        }
        let with = |share: f64, (x, y): (f64, f64)| match self.variances {
            Some([of_x, of_y]) => {
                (self.covariance + share * x * y) / ((of_x + share * x * x) * (of_y + share * y * y)).sqrt()
            }
            None => self.covariance + share * (x * y - self.covariance),
        };
        let moves = ValueRange::of(points.into_iter().map(|point| with(share, point) - with(0.0, point)));
        (-moves.low, moves.high)
    }
}

#[cfg(test)]
mod tests {
    use firstlight_compute::aggregate::Formula;

    use super::*;

    #[test]
    fn the_gradient_is_that_of_the_value() {
        let totals = [1000.0, 3000.0, -2000.0, -5200.0, 11_000.0, 4900.0];
        for squares in [None, Some([4, 5])] {
            let measures = Paired { count: 0, sums: [1, 2], products: 3, squares, sample: false };
            for (moved, slope) in PairMoments::new(measures, |it| totals[it]).gradient(totals[0]) {
                let value = |by: f64| Formula::Paired(measures).value(|it| totals[it] + f64::from(it == moved) * by);
                let expected = (value(1e-3).unwrap() - value(-1e-3).unwrap()) / 2e-3;
                assert!((slope / expected - 1.0).abs() < 1e-6, "{moved}: {slope}, not {expected}");
            }
        }
    }
}
