//! Variances, deviations and covariances.
//!
//! DataFusion merges two means by weighing each, which can turn two equal ones into a third. Equal values would then
//! have a deviation. Here a mean moves only by a part of its distance to the other.

use std::sync::Arc;

use arrow_array::cast::AsArray;
use arrow_array::types::{Float64Type, UInt64Type};
use arrow_array::{Array, ArrayRef, BooleanArray, Float64Array, UInt64Array};
use datafusion_common::Result;
use datafusion_expr::{EmitTo, GroupsAccumulator};

#[derive(Clone, Copy, Debug)]
pub struct Spread {
    /// One for a variance, and two for a covariance.
    pub arguments: usize,
    pub is_of_sample: bool,
    pub is_root: bool,
}

/// Its states are the count, the mean of each argument, and the sum of products.
pub struct Spreading {
    spread: Spread,
    groups: Vec<Moments>,
}

#[derive(Clone, Copy, Default)]
struct Moments {
    count: u64,
    means: [f64; 2],
    /// Of each row's two distances from the means.
    products: f64,
}

impl Spread {
    pub fn named(function: &str) -> Option<Spread> {
        let (arguments, is_of_sample, is_root) = match function {
            "var_samp" | "variance" => (1, true, false),
            "var_pop" => (1, false, false),
            "stddev_samp" | "stddev" => (1, true, true),
            "stddev_pop" => (1, false, true),
            "covar_samp" => (2, true, false),
            "covar_pop" => (2, false, false),
            _ => return None,
        };
        Some(Spread { arguments, is_of_sample, is_root })
    }

    pub fn start(self) -> Spreading {
        Spreading { spread: self, groups: Vec::new() }
    }
}

impl Moments {
    fn add(&mut self, values: [f64; 2]) {
        self.count += 1;
        let distance = values[0] - self.means[0];
        self.means =
            [0, 1].map(|at| self.means[at] + (values[at] - self.means[at]) / self.count as f64);
        self.products += distance * (values[1] - self.means[1]);
    }

    fn merge(&mut self, other: Moments) {
        if self.count == 0 {
            *self = other;
        } else if other.count > 0 {
            let distances = [0, 1].map(|at| other.means[at] - self.means[at]);
            let share = other.count as f64 / (self.count + other.count) as f64;
            self.products +=
                other.products + distances[0] * distances[1] * self.count as f64 * share;
            self.means = [0, 1].map(|at| self.means[at] + distances[at] * share);
            self.count += other.count;
        }
    }
}

impl GroupsAccumulator for Spreading {
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        groups: &[usize],
        wanted: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        self.groups.resize(group_count, Moments::default());
        let values = [0, values.len() - 1].map(|at| values[at].as_primitive::<Float64Type>());
        for (row, &group) in groups.iter().enumerate() {
            if wanted.is_none_or(|it| it.value(row)) && values.iter().all(|it| it.is_valid(row)) {
                self.groups[group].add(values.map(|it| it.value(row)));
            }
        }
        Ok(())
    }

    fn merge_batch(
        &mut self,
        states: &[ArrayRef],
        groups: &[usize],
        group_count: usize,
    ) -> Result<()> {
        self.groups.resize(group_count, Moments::default());
        let (counts, last) = (states[0].as_primitive::<UInt64Type>(), self.spread.arguments);
        let floats = [1, last, last + 1].map(|at| states[at].as_primitive::<Float64Type>());
        for (row, &group) in groups.iter().enumerate().filter(|it| counts.is_valid(it.0)) {
            let [first, second, products] = floats.map(|it| it.value(row));
            self.groups[group].merge(Moments {
                count: counts.value(row),
                means: [first, second],
                products,
            });
        }
        Ok(())
    }

    fn state(&mut self, emit: EmitTo) -> Result<Vec<ArrayRef>> {
        let groups = emit.take_needed(&mut self.groups);
        let floats = |get: &dyn Fn(&Moments) -> f64| {
            Arc::new(Float64Array::from_iter_values(groups.iter().map(get))) as ArrayRef
        };
        let counts = Arc::new(UInt64Array::from_iter_values(groups.iter().map(|it| it.count)));
        let means = (0..self.spread.arguments).map(|at| floats(&|it| it.means[at]));
        Ok([counts as ArrayRef]
            .into_iter()
            .chain(means)
            .chain([floats(&|it| it.products)])
            .collect())
    }

    fn evaluate(&mut self, emit: EmitTo) -> Result<ArrayRef> {
        let Spread { is_of_sample, is_root, .. } = self.spread;
        let value = |it: Moments| {
            let divisor = it.count.checked_sub(is_of_sample.into()).filter(|&it| it > 0)?;
            let variance = it.products / divisor as f64;
            Some(if is_root { variance.sqrt() } else { variance })
        };
        Ok(Arc::new(Float64Array::from_iter(
            emit.take_needed(&mut self.groups).into_iter().map(value),
        )))
    }

    fn convert_to_state(
        &self,
        values: &[ArrayRef],
        wanted: Option<&BooleanArray>,
    ) -> Result<Vec<ArrayRef>> {
        let (mut each, rows) = (self.spread.start(), Vec::from_iter(0..values[0].len()));
        each.update_batch(values, &rows, wanted, rows.len())?;
        each.state(EmitTo::All)
    }

    fn size(&self) -> usize {
        self.groups.capacity() * size_of::<Moments>()
    }
}
