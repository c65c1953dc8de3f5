//! Tells a retry from another job of its name, by the hash of arguments and inputs that a receipt keeps.

use std::hash::{Hash, Hasher};

use lazyjoin_model::{Checksum, JobId, Schema, Table, TableIdentity};
use lazyjoin_protocol::objects::TableWrite;
use xxhash_rust::xxh3::Xxh3;

/// So many take a few hundredths of a second to try.
const OLD_PLANS_MAX: usize = 500_000;
/// With one table, the lists differ in little but their length, and so soon get long.
const OLD_PLANS_OF_ONE_TABLE_MAX: usize = 4096;

/// The digest of a table, unless that is the job's destination, whose files its own commit changes.
type Read = Option<Checksum>;

/// What decides the result of one run of a job.
pub(crate) struct Run<'a> {
    pub arguments: u64,
    /// The two sides of the last join, and then the other inputs.
    pub reads: Vec<Read>,
    /// See [`TableWrite::statement_order`].
    pub statement_order: &'a [usize],
}

impl Run<'_> {
    /// `table` has the identities of the job's destination, and is empty if that does not exist.
    pub fn of<'a>(write: &'a TableWrite, table: &[TableIdentity]) -> Run<'a> {
        let all = [&write.inputs.left, &write.inputs.right].into_iter().chain(&write.other_inputs);
        let reads = all.map(|&(digest, origin)| {
            Some(digest).filter(|_| origin.is_none_or(|it| !table.contains(&it.table)))
        });
        let (arguments, statement_order) = (write.arguments, &write.statement_order);
        Run { arguments, reads: reads.collect(), statement_order }
    }

    pub fn fingerprint(&self) -> u64 {
        match self.statement_order {
            [] => self.hash(&self.reads),
            _ => self.hash([self.statement_tables()]),
        }
    }

    /// Whether a receipt with this fingerprint is of the same arguments and inputs.
    pub fn repeats(&self, fingerprint: u64) -> bool {
        [self.fingerprint(), self.hash(&self.reads)].contains(&fingerprint)
            || self.repeats_old_plan(fingerprint)
    }

    /// Up to release 48ea14f5, a statement's receipt hashed the reads of its plan, which is lost. So this
    /// tries the lists that read every table, the shortest first. A stage's result counts as an empty table.
    fn repeats_old_plan(&self, fingerprint: u64) -> bool {
        let tables = self.statement_tables();
        let stage = Table::new(JobId(0), Schema(Vec::new()), Vec::new()).digest();
        let (sides, mut reads) = ([&tables[..], &[Some(stage)]].concat(), Vec::new());
        let fits = |plan: usize| {
            reads.clear();
            reads.extend([plan, plan / sides.len()].map(|digit| sides[digit % sides.len()]));
            let mut rest = plan / sides.len().pow(2);
            while let Some(digits) = rest.checked_sub(1) {
                reads.push(tables[digits % tables.len()]);
                rest = digits / tables.len();
            }
            tables.iter().all(|it| reads.contains(it)) && self.hash(&reads) == fingerprint
        };
        let plans = match tables.len() {
            0 => 0,
            1 => OLD_PLANS_OF_ONE_TABLE_MAX,
            _ => OLD_PLANS_MAX,
        };
        (0..plans).any(fits)
    }

    fn statement_tables(&self) -> Vec<Read> {
        self.statement_order.iter().filter_map(|&at| self.reads.get(at).copied()).collect()
    }

    fn hash(&self, inputs: impl IntoIterator<Item: Hash>) -> u64 {
        let mut hasher = Xxh3::new();
        self.arguments.hash(&mut hasher);
        inputs.into_iter().for_each(|it| it.hash(&mut hasher));
        hasher.finish()
    }
}

#[cfg(test)]
mod tests {
    use lazyjoin_model::Sides;

    use super::*;

    #[test]
    fn an_old_receipt_of_a_statement_is_repeated_by_any_plan_for_the_same_tables() {
        let [stage, a, b, c] = [0, 1, 2, 3].map(|it| Some(Checksum(it)));
        let mut old = Xxh3::new();
        (7_u64, Sides { left: stage, right: b }, a, a, b).hash(&mut old);
        let repeats = |arguments, reads: [Read; 3]| {
            Run { arguments, reads: reads.into(), statement_order: &[2, 1] }.repeats(old.finish())
        };
        assert!(repeats(7, [stage, b, a]));
        assert!(!repeats(8, [stage, b, a]) && !repeats(7, [stage, c, a]));
    }
}
