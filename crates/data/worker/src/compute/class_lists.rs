//! The parts of a refresh's sets that one scan needs, when no worker is to hold them whole: the dirty
//! classes in the range of a map, or the list of one file.

use std::cell::Cell;
use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::rc::Rc;
use std::sync::{Arc, Mutex};

use lazyjoin_model::{Classes, HashRange, KIB, Listing, Location, StagePlan, TableFile};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::session::StageDescriptor;
use lazyjoin_rows::{
    ExecContext, FileError, Guide, ListPiece, Origin, Remote, SortedClasses, read_classes,
};
use tokio::sync::OnceCell;

use super::class_sets::of_the_set;
use super::{file_fault, page_spiller};
use crate::held::{self, Reading};
use crate::node::Node;
use crate::objects::read_object;
use crate::pool::lock;
use crate::quota::Reservation;
use crate::waits::wait;

/// A piece of up to this size is fetched before its scan has a thread, which would only wait for it.
const PREFETCHED_BYTES_MAX: u64 = 256 * KIB;

/// The files of one stage's sets, and what this worker has read of them.
pub struct RangedFiles {
    classes: Classes,
    /// The dirty ones, and then the wanted ones.
    files: Vec<RangedFile>,
    /// The files of classes that were used last, oldest first.
    recent: Mutex<VecDeque<(usize, Arc<Loaded>)>>,
}

struct RangedFile {
    file: TableFile,
    range: HashRange,
    /// If it has lists.
    directory: OnceCell<(Vec<ListPiece>, Reservation)>,
}

struct Loaded(Vec<u64>, Reservation);

/// What one scan is to do with them.
pub enum Guidance {
    Map(u32),
    Ranges(Arc<RangedFiles>),
    List(FileList),
}

pub struct FileList {
    files: Arc<RangedFiles>,
    number: u32,
    pieces: Vec<ListPiece>,
    /// For each piece, the position of its file.
    places: Vec<usize>,
    first: Option<(Vec<u8>, Reservation)>,
}

impl RangedFiles {
    pub fn of(StageDescriptor { plan, dirty, wanted }: &StageDescriptor) -> Option<RangedFiles> {
        let listing = plan.listing.as_ref()?;
        let files = dirty.iter().zip(&listing.dirty).chain(wanted.iter().zip(&listing.wanted));
        let ranged = |(file, &range): (&TableFile, _)| RangedFile {
            file: file.clone(),
            range,
            directory: OnceCell::new(),
        };
        let files = files.map(ranged).collect();
        Some(RangedFiles { classes: plan.classes, files, recent: Mutex::default() })
    }

    /// Finds the pieces of a file's list. There are none if it is empty.
    pub async fn list(self: &Arc<Self>, number: u32, node: &Arc<Node>) -> Result<FileList, Fault> {
        let (mut pieces, mut places) = (Vec::new(), Vec::new());
        let has_it = |(_, it): &(_, &RangedFile)| it.range.contains(Listing::hash_of(number));
        for (place, RangedFile { file, directory, .. }) in
            self.files.iter().enumerate().filter(has_it)
        {
            let loading = directory.get_or_try_init(async || {
                let range = ListPiece::directory_in(file.stats);
                let memory = node.runs.open_joins.charge(range.end - range.start);
                let all = read(node, file, range, |bytes| ListPiece::all_in(&bytes)).await?;
                Ok::<_, Fault>((all, memory))
            });
            let all = &loading.await?.0;
            let own = &all[all.partition_point(|it| it.number < number)..];
            pieces.extend(own.iter().take_while(|it| it.number == number));
            places.resize(pieces.len(), place);
        }
        let mut list = FileList { files: self.clone(), number, pieces, places, first: None };
        let bytes = list.pieces.first().map(|it| it.range().end - it.range().start);
        if let Some(bytes) = bytes.filter(|&it| it <= PREFETCHED_BYTES_MAX) {
            let memory = node.runs.open_joins.charge(bytes);
            list.first = Some((list.read(0, node).await?, memory));
        }
        Ok(list)
    }

    /// The classes in one file. Those of this worker's own ranges usually stay until the stage ends.
    fn classes_in(
        &self,
        place: usize,
        node: &Arc<Node>,
        context: ExecContext<'_>,
    ) -> Result<SortedClasses, Fault> {
        let known = lock(&self.recent).iter().find(|it| it.0 == place).map(|it| it.1.clone());
        let loaded = match known {
            Some(loaded) => loaded,
            None => Arc::new(self.load(&self.files[place], node, context)?),
        };
        let mut recent = lock(&self.recent);
        recent.retain(|it| it.0 != place);
        recent.push_back((place, loaded.clone()));
        let mut bytes: usize = recent.iter().map(|it| it.1.1.bytes()).sum();
        // A scan of the small table's map takes turns between a dirty file and a wanted one.
        while recent.len() > 2 && bytes as u64 > node.budget.capacity().task_bytes_max {
            bytes -= recent.pop_front().map_or(0, |it| it.1.1.bytes());
        }
        Ok(loaded)
    }

    fn load(
        &self,
        RangedFile { file, range, .. }: &RangedFile,
        node: &Arc<Node>,
        context: ExecContext<'_>,
    ) -> Result<Loaded, Fault> {
        let (rows, bytes, quota) = (file.stats.rows, file.stats.bytes, &node.runs.open_joins);
        let (memory, _file) = (quota.charge(rows * size_of::<u64>() as u64), quota.charge(bytes));
        let reading = match &file.location {
            Location::Object(object) => read_object(node, object, bytes, 0..bytes),
            _ => held::read_whole(node, file),
        };
        let remote: Rc<dyn Remote> = Rc::new(wait(reading).map_err(|it| of_the_set(file, it))?);
        let (mut classes, spiller) =
            (Vec::with_capacity(rows as usize), page_spiller(node, Default::default()));
        read_classes((Origin::Remote(&remote), rows), &spiller, context, |it| classes.push(it))
            .map_err(|error| of_the_set(file, file_fault(error)))?;
        classes.sort_unstable();
        // A class outside it would be looked for in no map, and no sum would show that.
        let is_within = |class: &u64| range.contains(self.classes.hash_of(*class));
        if !classes.first().into_iter().chain(classes.last()).all(is_within) {
            return Err(of_the_set(file, Fault::Unreadable("some are not in its range".into())));
        }
        tracing::debug!(classes = rows, "range");
        Ok(Loaded(classes, memory))
    }
}

impl AsRef<[u64]> for Loaded {
    fn as_ref(&self) -> &[u64] {
        &self.0
    }
}

impl Guidance {
    /// Runs a scan, on a compute thread.
    pub fn guide<T>(
        &self,
        node: &Arc<Node>,
        context: ExecContext<'_>,
        scan: impl FnOnce(Guide<'_>) -> T,
    ) -> T {
        let failed = |fault: Fault| FileError::Io(io::Error::other(fault));
        match self {
            Guidance::Map(number) => scan(Guide::Map(*number)),
            Guidance::Ranges(files) => {
                scan(Guide::Ranges(&|place| files.classes_in(place, node, context).map_err(failed)))
            }
            Guidance::List(list) => {
                let memory = Cell::new(None);
                let load = |at: usize| {
                    let classes = u64::from(list.pieces[at].classes);
                    tracing::debug!(classes, number = list.number, piece = at, "list");
                    let bytes = classes * StagePlan::LISTED_CLASS_BYTES;
                    memory.set(Some(node.runs.open_joins.charge(bytes)));
                    list.classes(at, node).map_err(failed)
                };
                scan(Guide::List { number: list.number, pieces: &list.pieces, load: &load })
            }
        }
    }
}

impl FileList {
    fn classes(&self, at: usize, node: &Arc<Node>) -> Result<Vec<u64>, Fault> {
        let classes = match &self.first {
            Some((bytes, _)) if at == 0 => self.pieces[at].decode(bytes),
            _ => self.pieces[at].decode(&wait(self.read(at, node))?),
        };
        classes.ok_or_else(|| of_the_set(&self.files.files[self.places[at]].file, Fault::Changed))
    }

    fn read(&self, at: usize, node: &Arc<Node>) -> Reading<Vec<u8>> {
        let (piece, file) = (self.pieces[at], &self.files.files[self.places[at]].file);
        read(node, file, piece.range(), move |bytes| piece.is_in(&bytes).then_some(bytes))
    }
}

/// As [`held::read`], for a file that may be in a store too.
fn read<T: Send + 'static>(
    node: &Arc<Node>,
    file: &TableFile,
    range: Range<u64>,
    check: impl Fn(Vec<u8>) -> Option<T> + Send + Sync + 'static,
) -> Reading<T> {
    let Location::Object(object) = &file.location else {
        return held::read(node, file, range, check);
    };
    let (reading, file) = (read_object(node, object, file.stats.bytes, range), file.clone());
    Box::pin(async move {
        let checked = reading.await.and_then(|bytes| check(bytes).ok_or(Fault::Changed));
        checked.map_err(|fault| of_the_set(&file, fault))
    })
}
