//! Reads a list of the rows that a [rewrite](lazyjoin_model::Rewrite) has marked, to count or to strike them.

use std::io::Write;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use lazyjoin_model::{DeletionVector, Failure, FileStats, Location, TableFile, VECTORS_HEADER};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::session::{Answer, Scan, StrikeMarked};
use lazyjoin_rows::{Checksummer, ExecContext, MarkList, cancellable};

use super::scan_file::ScanFile;
use super::{Steps, file_fault, for_question, page_spiller};
use crate::disk::write_fault;
use crate::node::Node;
use crate::objects::resolve_vector;
use crate::pool::Lane;
use crate::store::Draft;
use crate::waits::InputWatch;

pub async fn count_marks(
    node: &Arc<Node>,
    list: TableFile,
    watch: &InputWatch,
) -> Result<Answer, Fault> {
    let (shared, steps) = (node.clone(), watch.steps().clone());
    let counting = for_question(node, Lane::Urgent(0), watch).run(move |cancelled| {
        let counts = read(&shared, &list, cancelled, &steps)?.counts();
        match counts.iter().map(|&(_, rows)| rows).sum::<u64>() == list.stats.rows {
            true => Ok(Answer::MarksCounted(counts)),
            false => Err(Failure::CheckFailed(
                "the statement would change a row of its table twice, since several rows of its source \
                 match that; leave one for each key, as with QUALIFY row_number() OVER (...) = 1"
                    .into(),
            )
            .into()),
        }
    });
    counting.await
}

pub async fn strike_marked(
    node: &Arc<Node>,
    StrikeMarked { list, files, to }: StrikeMarked,
    watch: &InputWatch,
) -> Result<Answer, Fault> {
    let (shared, steps) = (node.clone(), watch.steps().clone());
    let writing = for_question(node, Lane::Urgent(0), watch).run(move |cancelled| {
        let mut marks = read(&shared, &list, cancelled, &steps)?;
        let (mut draft, mut sums) = (Draft::create(shared.store.clone())?, Checksummer::new());
        let mut length = 0;
        let mut append = |bytes: &[u8]| {
            let offset = length;
            length += bytes.len() as u64;
            sums.update(bytes);
            draft.write_all(bytes).map(|()| offset).map_err(write_fault)
        };
        append(&VECTORS_HEADER)?;
        let mut vectors = Vec::new();
        for (position, old) in &files {
            let dead =
                old.as_ref().map(|(vector, file)| resolve_vector(&shared, vector, Some(file)));
            let (vector, rows) =
                marks.take_vector(*position, dead.transpose()?.as_slice()).map_err(file_fault)?;
            let (offset, bytes, file) =
                (append(&vector)?, vector.len() as u64, Location::Store(to));
            vectors.push((*position, DeletionVector { rows, file, file_bytes: 0, offset, bytes }));
        }
        let (bytes, checksum) = (length, sums.finish().checksum());
        vectors.iter_mut().for_each(|(_, vector)| vector.file_bytes = bytes);
        let rows = vectors.len() as u64;
        Ok::<_, Fault>((
            draft,
            FileStats { bytes, rows, decoded_bytes: bytes, parts_max: 1, checksum },
            vectors,
        ))
    });
    let (draft, stats, vectors) = writing.await?;
    node.disk.file_ops.run(move || draft.commit(to, &stats)).stepping(watch.steps()).await?;
    Ok(Answer::Struck(TableFile::at(Location::Store(to), stats).into(), vectors))
}

fn read(
    node: &Arc<Node>,
    list: &TableFile,
    cancelled: &Arc<AtomicBool>,
    steps: &Steps,
) -> Result<MarkList, Fault> {
    let (scan, spiller) = (Scan::whole(list), page_spiller(node, Default::default()));
    let opened = ScanFile::of(node, &scan, cancelled, steps)?;
    let context = ExecContext { memory_bytes: node.budget.scan_bytes() as usize, cancelled, steps };
    let marks = cancellable(cancelled, || MarkList::read(opened.split(&scan, &spiller), context));
    match marks.map_err(file_fault)? {
        marks if marks.ids == list.stats.rows => Ok(marks),
        _ => Err(Fault::Changed),
    }
}
