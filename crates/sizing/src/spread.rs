//! A skewed quantity, as dashboards show it: its median, 90th and 99th percentile.

use crate::Error;

/// Where the given percentiles lie in a normal distribution, in deviations.
const KNOTS: [f64; 3] = [0., 1.2816, 2.3263];
/// So nothing is assumed to lie beyond the 99.95th percentile.
const POINTS: usize = 1000;

/// Log-normal between the given percentiles, and beyond them.
#[derive(Debug, Clone, PartialEq)]
pub struct Spread {
    /// Equally likely values, in ascending order.
    points: Vec<f64>,
}

impl Spread {
    /// From the median, and perhaps the 90th and the 99th percentile.
    pub fn new(percentiles: &[f64]) -> Result<Self, Error> {
        let is_sound = |it: &f64| *it > 0. && *it < 1e12;
        if !(1..=3).contains(&percentiles.len())
            || !percentiles.is_sorted()
            || !percentiles.iter().all(is_sound)
        {
            let advice =
                "give the median, and perhaps the 90th and 99th percentile, all above zero and ascending";
            return Err(Error(advice.into()));
        }
        let value = |deviations: f64| {
            if let [only] = percentiles {
                return *only;
            }
            let low = usize::from(deviations > KNOTS[1] && percentiles.len() == 3);
            let along = (deviations - KNOTS[low]) / (KNOTS[low + 1] - KNOTS[low]);
            percentiles[low] * (percentiles[low + 1] / percentiles[low]).powf(along)
        };
        let shares = (0..POINTS).map(|at| (at as f64 + 0.5) / POINTS as f64);
        Ok(Self { points: shares.map(|share| value(deviations(share))).collect() })
    }

    /// The same, but nowhere over `most`.
    pub fn capped(self, most: f64) -> Self {
        Self { points: self.points.into_iter().map(|it| it.min(most)).collect() }
    }

    /// The value that this share of all lie under.
    pub fn at(&self, share: f64) -> f64 {
        self.points[((share * POINTS as f64) as usize).min(POINTS - 1)]
    }

    /// The mean.
    pub fn mean(&self) -> f64 {
        self.mean_of(|it| it)
    }

    pub(crate) fn points(&self) -> &[f64] {
        &self.points
    }

    pub(crate) fn mean_of(&self, function: impl Fn(f64) -> f64) -> f64 {
        self.points.iter().map(|it| function(*it)).sum::<f64>() / POINTS as f64
    }

    pub(crate) fn share_over(&self, bound: f64) -> f64 {
        self.mean_of(|it| (it > bound).into())
    }
}

/// The normal distribution's quantile, by Tukey's lambda distribution. It is within 2% up to the 99.9th percentile.
fn deviations(share: f64) -> f64 {
    4.91 * (share.powf(0.14) - (1. - share).powf(0.14))
}
