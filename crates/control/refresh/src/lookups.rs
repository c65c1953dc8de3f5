//! What a refresh does about lookups whose tables have other files. `journal/a-changed-lookup.md` has the algebra.
//!
//! Each lookup has an index, as the small table has, and a tally against it leaves its changed keys. If the
//! small table has the column that is looked up, the classes of the rows with those keys become dirty. If the
//! big table has it, the strike and the join both test that column too.

use lazyjoin_model::{Checksum, LookupIndex, Reason, Record, Side};

use crate::{Course, Inputs, Purpose, Stages};

/// The indexes of a full refresh, before they have files.
pub(crate) fn empty_indexes(inputs: &Inputs) -> Vec<LookupIndex> {
    let index = |schema| LookupIndex { schema, files: Vec::new(), sum: 0 };
    inputs.lookup_schemas().map(index).collect()
}

pub(crate) fn check_schemas(record: &Record, inputs: &Inputs) -> Result<(), Reason> {
    let mut schemas = (0..).zip(inputs.lookup_schemas().zip(&record.lookup_indexes));
    let changed = schemas.find(|(_, (now, then))| *now != then.schema);
    changed.map_or(Ok(()), |(nth, _)| Err(Reason::LookupSchemaChanged(nth)))
}

/// The lookups that must be tallied.
pub(crate) fn changed(record: &Record, inputs: &Inputs) -> Vec<u32> {
    let is_same = |nth: u32, digest: Checksum| {
        record.lookups[nth as usize] == digest && inputs.is_lookup_proved(nth)
    };
    (0..).zip(inputs.lookup_digests()).filter(|it| !is_same(it.0, it.1)).map(|it| it.0).collect()
}

impl Course {
    pub(crate) fn users_of(&self, nth: u32, inputs: &Inputs) -> Option<Side> {
        inputs.lookup_users[self.record.big].get(nth as usize).copied().flatten()
    }

    /// Those of its lookups whose tallies have found changed keys, each with the share that those are.
    fn lookups_with_changes(&self, inputs: &Inputs, finished: &Stages) -> Vec<(u32, f64)> {
        let share = |&nth: &u32| {
            let changed = finished.get(Purpose::LookupTally(nth))?.table.rows();
            let all = inputs.lookup(nth).rows().max(changed);
            (changed > 0).then(|| (nth, changed as f64 / all as f64))
        };
        self.lookups.iter().filter_map(share).collect()
    }

    /// Those of them whose users are in the small table.
    pub(crate) fn lookups_of_small(&self, inputs: &Inputs, finished: &Stages) -> Vec<u32> {
        let changed = self.lookups_with_changes(inputs, finished).into_iter().map(|it| it.0);
        changed.filter(|&it| self.users_of(it, inputs) == Some(self.record.big.other())).collect()
    }

    /// Fails as soon as a tally shows that the refresh must be full.
    pub(crate) fn check_lookups(&self, inputs: &Inputs, finished: &Stages) -> Result<(), Reason> {
        for &nth in &self.lookups {
            let Some(tally) = finished.get(Purpose::LookupTally(nth)) else { continue };
            // An index that has lost rows would hide the keys that were deleted.
            if tally.digest_sum(Side::Right) != self.record.lookup_indexes[nth as usize].sum {
                return Err(Reason::Mismatch);
            } else if tally.table.rows() > 0 && self.users_of(nth, inputs).is_none() {
                return Err(Reason::UsersUnknown(nth));
            }
        }
        Ok(())
    }

    /// Keeps only the lookups whose rows have changed. Returns the one with the greatest share of changed keys,
    /// and the sum of the shares that are not among the dirty classes.
    pub(crate) fn note_lookups(
        &mut self,
        inputs: &Inputs,
        finished: &Stages,
    ) -> (Option<(u32, f64)>, f64) {
        let changed = self.lookups_with_changes(inputs, finished);
        let is_of_big = |it: &&(u32, f64)| self.users_of(it.0, inputs) == Some(self.record.big);
        let of_big = Vec::from_iter(changed.iter().filter(is_of_big));
        self.lookups = changed.iter().map(|it| it.0).collect();
        self.tested_lookups = of_big.iter().map(|it| it.0).collect();
        // A lone row may use a key that no dirty class shows, such as a null.
        self.renews_lone_rows |= !changed.is_empty();
        self.takes_from_result &= self.tested_lookups.is_empty();
        (
            changed.iter().copied().max_by(|a, b| a.1.total_cmp(&b.1)),
            of_big.iter().map(|it| it.1).sum(),
        )
    }
}

/// Gives the record the indexes that have been made anew.
pub(crate) fn renew_indexes(record: &mut Record, finished: &Stages) {
    for (nth, index) in (0..).zip(&mut record.lookup_indexes) {
        if let Some(stage) = finished.get(Purpose::LookupIndex(nth)) {
            let files = finished.files(&[stage.purpose]).into_iter().map(|it| it.location);
            (index.files, index.sum) = (files.collect(), stage.digest_sum(Side::Left));
        }
    }
}
