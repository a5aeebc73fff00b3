//! The statistics of some waits.

/// Milliseconds, in ascending order.
pub(crate) struct Sample(Vec<f64>);

impl Sample {
    pub(crate) fn new(values: impl Iterator<Item = f64>) -> Self {
        let mut values: Vec<_> = values.collect();
        values.sort_unstable_by(f64::total_cmp);
        Self(values)
    }

    /// The mean of the largest 1%.
    pub(crate) fn tail(&self) -> Option<f64> {
        let largest = self.0.rchunks(tail_len(self.0.len())).next()?;
        Some(to_microsecond(largest.iter().sum::<f64>() / largest.len() as f64))
    }

    /// The least value that so many thousandths do not exceed.
    pub(crate) fn quantile(&self, thousandths: usize) -> Option<f64> {
        let rank = (self.0.len() * thousandths).div_ceil(1000);
        Some(to_microsecond(self.0[rank.checked_sub(1)?]))
    }
}

/// One in a hundred, rounded down so that the figure is never flattered.
pub(crate) fn tail_len(count: usize) -> usize {
    (count / 100).max(1)
}

pub(crate) fn to_microsecond(ms: f64) -> f64 {
    (ms * 1e3).round() / 1e3
}
