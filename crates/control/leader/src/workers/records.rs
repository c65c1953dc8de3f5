//! Hands each worker the records of drops that its disk lacks, so that they outlast the disks that
//! witnessed them.

use lazyjoin_catalog::Catalog;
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
    let facts = catalog.earlier_records(after, until.sequence, taken as usize..end as usize);
    let next = match facts.len() < PAGE_FACTS as usize {
        true => RecordsCursor { has: has.max(Some(until)), taking: None },
        false => RecordsCursor { has, taking: Some((until, end)) },
    };
    RecordsPage { facts, next }
}
