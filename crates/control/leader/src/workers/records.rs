//! Hands each worker the records of drops that its disk lacks, so that they outlast the disks that
//! witnessed them.

use lazyjoin_catalog::Catalog;
use lazyjoin_model::Fact;
use lazyjoin_protocol::session::{RecordsCursor, RecordsMark, RecordsPage};

/// About 10 kB. Other orders wait behind one page at most, which is 0.4 s at 200 kbit/s.
const PAGE_FACTS: u32 = 512;

pub(crate) fn next_page(cursor: RecordsCursor, catalog: &Catalog) -> RecordsPage {
    // A catalog that awaits recovery has yet to learn most records, so no mark may stand for them.
    if catalog.needs_recovery() {
        return RecordsPage { facts: Vec::new(), next: RecordsCursor { taking: None, ..cursor } };
    }
    // A later drop may be of a version whose successor has no manifest yet.
    let (recovery, sequence) = (catalog.recovery().epoch(), catalog.recovery().drops_recorded());
    let present = RecordsMark { recovery, sequence };
    let has = cursor.has.filter(|mark| mark.recovery == recovery);
    let taking = cursor.taking.filter(|(until, _)| until.recovery == recovery);
    let (until, taken) = taking.unwrap_or((present, 0));
    let end = taken.saturating_add(PAGE_FACTS);
    let after = has.map(|mark| mark.sequence);
    let mut facts = catalog.earlier_records(after, until.sequence, taken as usize..end as usize);
    let next = match facts.len() < PAGE_FACTS as usize {
        true => RecordsCursor { has: has.max(Some(until)), taking: None },
        false => RecordsCursor { has, taking: Some((until, end)) },
    };
    // A blank disk is filled after the last page, and must then know of the gaps, which may be later than any mark.
    if next.taking.is_none() {
        facts.extend(catalog.recovery().open_gaps().map(Fact::Gap));
        facts.extend(catalog.recovery().disproved().map(Fact::Disproved));
    }
    RecordsPage { facts, next }
}

#[cfg(test)]
mod tests {
    use lazyjoin_catalog::RecoveryCommand;
    use lazyjoin_model::Gap;

    use super::*;

    #[test]
    fn no_round_ends_without_a_gap_that_no_worker_has_recorded_yet() {
        let (mut catalog, gap) = (Catalog::default(), Fact::Gap(Gap { epoch: 2, after: (1, 4) }));
        catalog.apply(RecoveryCommand::Recall(vec![gap])).unwrap();
        let page = next_page(RecordsCursor::default(), &catalog);
        assert_eq!((page.facts, page.next.taking), (vec![gap], None));
    }
}
