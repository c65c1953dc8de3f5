//! A dense map from workers to values.

use lazyjoin_model::WorkerId;

/// A value for each worker, which is the default until it is first changed.
#[derive(Clone, Debug, Default)]
pub(crate) struct ByWorker<T> {
    values: Vec<T>,
    pub default: T,
}

impl<T> ByWorker<T> {
    /// One more than the highest id whose value has been changed.
    pub fn len(&self) -> usize {
        self.values.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = (WorkerId, &T)> {
        self.values.iter().enumerate().map(|(index, value)| (WorkerId(index as u32), value))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (WorkerId, &mut T)> {
        (0..).map(WorkerId).zip(&mut self.values)
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.values.iter_mut()
    }
}

impl<T> std::ops::Index<WorkerId> for ByWorker<T> {
    type Output = T;

    fn index(&self, worker: WorkerId) -> &T {
        self.values.get(worker.0 as usize).unwrap_or(&self.default)
    }
}

impl<T: Default> std::ops::IndexMut<WorkerId> for ByWorker<T> {
    fn index_mut(&mut self, worker: WorkerId) -> &mut T {
        let index = worker.0 as usize;
        if index >= self.values.len() {
            self.values.resize_with(index + 1, T::default);
        }
        &mut self.values[index]
    }
}
