//! The manifests that this release writes. The names of these fields are the format. An optional field or
//! a variant may be added; any other change needs a new format.
//!
//! A table with hidden files has the same contents under the number 3, since a release that ignores
//! unknown fields would otherwise recover it with its deleted rows.
//!
//! Numbers that can pass 2^53 are hexadecimal strings, as in the names of the stored files, since
//! many readers of JSON would round them.

mod lineage;

use std::collections::BTreeMap;

use lazyjoin_model::{
    Address, Checksum, ClusterId, CommitOrder, DeleteFile, DeleteFiles, Deletes, DeletionVector,
    FileStats, Inode, JobId, Landmark, Location, Object, Origin, PartitionValues, Redundancy,
    Schema, SegmentId, Sides, Site, Span, Table, TableFile, TableIdentity, Timestamp, Url,
    WorkerId, WriteMark,
};
use lazyjoin_stored::{StoredError, decode_whole};
use serde::{Deserialize, Serialize};

use self::lineage::Lineage;
use crate::{Manifest, ManifestError, damaged};

/// The values of `copies_across`. Any other rule is stored as null.
const REDUNDANCY_NAMES: [(Redundancy, &str); 4] = [
    (Redundancy::TwoRacks, "racks"),
    (Redundancy::TwoRacksOneMachine, "racks of one machine"),
    (Redundancy::TwoMachines, "machines"),
    (Redundancy::TwoWorkers, "workers"),
];

#[derive(Serialize, Deserialize)]
pub struct Contents {
    name: Option<String>,
    version: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    cluster: Option<String>,
    /// The epoch and the sequence of a [`CommitOrder`].
    order: [u64; 2],
    copies_across: Option<String>,
    /// A Parquet file with no rows, in hexadecimal.
    schema: String,
    workers: Vec<Option<Worker>>,
    files: Vec<File>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    delete_files: Vec<DeleteFileList>,
    /// The identity and the version of an [`Origin`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    origin: Option<[String; 2]>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    origin_files: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    origin_name: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    origin_uuid: Option<String>,
    /// This and `record` are serialized from the model's own types, as they are in the quorum's log.
    /// If a later release has added to one, it is left out, and the table can still be recovered.
    request: serde_json::Value,
    /// Of a join's left and right table.
    input_digests: Option<[String; 2]>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    hidden: Vec<File>,
    #[serde(default, skip_serializing_if = "serde_json::Value::is_null")]
    record: serde_json::Value,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    replicated_folder: Option<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    landmarks: Vec<OwnersLandmark>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    lineage: Option<Lineage>,
    /// Each is the position of a file, an owner and a [`WriteMark`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    write_marks: Vec<(u32, u32, String)>,
    /// In milliseconds since 1970.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    kept_until: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    revision: Option<u32>,
}

#[derive(Serialize, Deserialize)]
struct OwnersLandmark {
    owner: u32,
    folder: String,
    path: String,
    inode: String,
    born_at: String,
    changed_at: String,
    oldest_born_at: String,
}

#[derive(Serialize, Deserialize)]
struct Worker {
    address: String,
    machine: String,
    rack: Option<String>,
}

#[derive(Serialize, Deserialize)]
struct File {
    at: FileLocation,
    bytes: u64,
    rows: u64,
    decoded_bytes: u64,
    parts_max: u32,
    checksum: String,
    /// Hive-style folders, such as `day=2027-01-01/`.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    folders: String,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    deletes: Vec<FileDeletes>,
    holders: Vec<u32>,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum FileDeletes {
    /// The bitmap is in hexadecimal.
    Bitmap {
        rows: u64,
        bitmap: String,
    },
    Vector {
        rows: u64,
        at: FileLocation,
        file_bytes: u64,
        offset: u64,
        bytes: u64,
    },
    /// The files from `start` up to `end` in one of the lists in `delete_files`.
    Shared {
        list: u32,
        start: u32,
        end: u32,
    },
}

#[derive(Serialize, Deserialize)]
struct DeleteFileList {
    /// A Parquet file with no rows, in hexadecimal.
    key: Option<String>,
    files: Vec<DeleteObject>,
}

#[derive(Serialize, Deserialize)]
struct DeleteObject {
    url: String,
    etag: String,
    bytes: u64,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum FileLocation {
    /// The serial with which the file's name begins.
    Store(String),
    Input(String),
    S3 {
        url: String,
        etag: String,
    },
}

impl From<&Manifest> for Contents {
    fn from(manifest: &Manifest) -> Contents {
        let Manifest {
            name,
            cluster,
            order,
            table,
            workers,
            redundancy,
            request,
            input_digests,
            record,
            replicated_folder,
            landmarks,
            lineage,
            write_marks,
            kept_until,
            revision,
        } = manifest;
        let Table { job, schema, files, delete_files, origin, hidden } = table;
        let worker = |(address, site): &(Address, Site)| Worker {
            address: address.0.clone(),
            machine: site.machine.clone(),
            rack: site.rack.clone(),
        };
        Contents {
            name: name.clone(),
            version: job.to_string(),
            cluster: cluster.map(|it| format!("{:016x}", it.0)),
            order: [order.epoch, order.sequence],
            copies_across: redundancy.and_then(redundancy_name).map(String::from),
            schema: hexadecimal(&schema.0),
            workers: workers.iter().map(|it| it.as_ref().map(worker)).collect(),
            files: files.iter().map(File::from).collect(),
            delete_files: delete_files.iter().map(DeleteFileList::from).collect(),
            origin: origin.map(|it| [it.table.0, it.version].map(|it| format!("{it:016x}"))),
            origin_files: origin.and_then(|it| it.files).map(|it| format!("{:016x}", it.0)),
            origin_uuid: origin.and_then(|it| it.uuid).map(|it| format!("{:016x}", it.0)),
            origin_name: origin.and_then(|it| it.name).map(|it| format!("{:016x}", it.0)),
            request: serde_json::to_value(request).unwrap_or_default(),
            input_digests: input_digests
                .map(|it| [it.left, it.right].map(|it| format!("{:016x}", it.0))),
            hidden: hidden.iter().map(File::from).collect(),
            record: serde_json::to_value(record).unwrap_or_default(),
            replicated_folder: replicated_folder.clone(),
            landmarks: (landmarks.iter())
                .flat_map(|(&owner, own)| own.iter().map(move |it| OwnersLandmark::new(owner, it)))
                .collect(),
            lineage: lineage.as_deref().map(Lineage::from),
            write_marks: (write_marks.iter())
                .map(|&(file, owner, mark)| (file, owner.0, format!("{:x}", mark.0)))
                .collect(),
            kept_until: kept_until.map(|it| it.0),
            revision: Some(*revision).filter(|&it| it > 0),
        }
    }
}

impl From<&TableFile> for File {
    fn from(TableFile { location, stats, partition_values, deletes, holders }: &TableFile) -> File {
        let FileStats { bytes, rows, decoded_bytes, parts_max, checksum } = *stats;
        let (at, deletes) = (location.into(), deletes.iter().map(FileDeletes::from).collect());
        let (checksum, folders) = (format!("{:016x}", checksum.0), partition_values.to_string());
        let holders = holders.iter().map(|holder| holder.0).collect();
        File { at, bytes, rows, decoded_bytes, parts_max, checksum, folders, deletes, holders }
    }
}

impl From<&Location> for FileLocation {
    fn from(location: &Location) -> FileLocation {
        match location {
            Location::Store(segment) => FileLocation::Store(format!("{:x}", segment.serial)),
            Location::Input(path) => FileLocation::Input(path.clone()),
            Location::Object(it) => {
                FileLocation::S3 { url: it.url.as_stored().into(), etag: it.etag.clone() }
            }
        }
    }
}

impl From<&Deletes> for FileDeletes {
    fn from(deletes: &Deletes) -> FileDeletes {
        match *deletes {
            Deletes::Bitmap { rows, ref bytes } => {
                FileDeletes::Bitmap { rows, bitmap: hexadecimal(bytes) }
            }
            Deletes::Vector(DeletionVector { rows, ref file, file_bytes, offset, bytes }) => {
                FileDeletes::Vector { rows, at: file.into(), file_bytes, offset, bytes }
            }
            Deletes::Shared { list, files: Span { start, end } } => {
                FileDeletes::Shared { list, start, end }
            }
            Deletes::Files(_) => unreachable!("only a scan is given delete files of its own"),
        }
    }
}

impl From<&DeleteFiles> for DeleteFileList {
    fn from(DeleteFiles { key, files }: &DeleteFiles) -> DeleteFileList {
        let file = |DeleteFile { object, bytes }: &DeleteFile| DeleteObject {
            url: object.url.as_stored().into(),
            etag: object.etag.clone(),
            bytes: *bytes,
        };
        let key = key.as_ref().map(|key| hexadecimal(&key.0));
        DeleteFileList { key, files: files.iter().map(file).collect() }
    }
}

impl TryFrom<Contents> for Manifest {
    type Error = ManifestError;

    fn try_from(contents: Contents) -> Result<Manifest, ManifestError> {
        let Contents { name, version, order, schema, workers, files, input_digests, .. } = contents;
        let (job, [epoch, sequence]) = (JobId(number(&version)?), order);
        let schema = Schema(bytes_of(&schema)?);
        let into_model = |files: Vec<File>| {
            files.into_iter().map(|file| file.into_model(job)).collect::<Result<_, _>>()
        };
        let (files, hidden) = (into_model(files)?, into_model(contents.hidden)?);
        let delete_files = contents.delete_files.into_iter().map(DeleteFileList::into_model);
        let delete_files = delete_files.collect::<Result<_, _>>()?;
        let worker = |Worker { address, machine, rack }| {
            (Address(address), Site { machine, rack, ..Site::default() })
        };
        let input_digests = match input_digests {
            Some([left, right]) => {
                Some(Sides { left: Checksum(number(&left)?), right: Checksum(number(&right)?) })
            }
            None => None,
        };
        let origin = match contents.origin {
            Some([table, version]) => Some(Origin {
                table: TableIdentity(number(&table)?),
                version: number(&version)?,
                files: contents.origin_files.as_deref().map(number).transpose()?.map(Checksum),
                uuid: contents.origin_uuid.as_deref().map(number).transpose()?.map(Checksum),
                name: contents.origin_name.as_deref().map(number).transpose()?.map(Checksum),
            }),
            None => None,
        };
        let mut landmarks = BTreeMap::<_, Vec<_>>::new();
        for landmark in contents.landmarks {
            landmarks.entry(WorkerId(landmark.owner)).or_default().push(landmark.into_model()?);
        }
        Ok(Manifest {
            name,
            cluster: contents.cluster.as_deref().map(number).transpose()?.map(ClusterId),
            order: CommitOrder { epoch, sequence },
            table: Table { job, schema, files, delete_files, origin, hidden },
            workers: workers.into_iter().map(|it| it.map(worker)).collect(),
            redundancy: contents.copies_across.as_deref().map(parse_redundancy).transpose()?,
            request: decode_whole(contents.request).ok(),
            input_digests,
            record: decode_whole(contents.record).ok(),
            replicated_folder: contents.replicated_folder,
            landmarks,
            lineage: contents.lineage.map(Lineage::into_model).transpose()?.map(Into::into),
            write_marks: (contents.write_marks.iter())
                .map(|(file, owner, mark)| Ok((*file, WorkerId(*owner), WriteMark(number(mark)?))))
                .collect::<Result<_, ManifestError>>()?,
            kept_until: contents.kept_until.map(Timestamp),
            revision: contents.revision.unwrap_or(0),
        })
    }
}

impl OwnersLandmark {
    fn new(owner: WorkerId, landmark: &Landmark) -> OwnersLandmark {
        let Landmark { folder, path, file, changed_at, oldest_born_at } = landmark.clone();
        let [inode, born_at, changed_at, oldest_born_at] =
            [file.number, file.born_at, changed_at, oldest_born_at].map(|it| format!("{it:x}"));
        OwnersLandmark { owner: owner.0, folder, path, inode, born_at, changed_at, oldest_born_at }
    }

    fn into_model(self) -> Result<Landmark, ManifestError> {
        Ok(Landmark {
            file: Inode { number: number(&self.inode)?, born_at: number(&self.born_at)? },
            changed_at: number(&self.changed_at)?,
            oldest_born_at: number(&self.oldest_born_at)?,
            folder: self.folder,
            path: self.path,
        })
    }
}

impl File {
    fn into_model(self, job: JobId) -> Result<TableFile, ManifestError> {
        let File { at, bytes, rows, decoded_bytes, parts_max, checksum, folders, deletes, holders } =
            self;
        let location = at.into_model(job)?;
        let checksum = Checksum(number(&checksum)?);
        Ok(TableFile {
            location,
            stats: FileStats { bytes, rows, decoded_bytes, parts_max, checksum },
            partition_values: PartitionValues::of_path(&folders),
            deletes: deletes.into_iter().map(|it| it.into_model(job)).collect::<Result<_, _>>()?,
            holders: holders.into_iter().map(WorkerId).collect(),
        })
    }
}

impl FileLocation {
    fn into_model(self, job: JobId) -> Result<Location, ManifestError> {
        Ok(match self {
            FileLocation::Store(serial) => {
                Location::Store(SegmentId { job, serial: number(&serial)? })
            }
            FileLocation::Input(path) => Location::Input(path),
            FileLocation::S3 { url, etag } => Location::Object(Box::new(object(&url, etag)?)),
        })
    }
}

impl FileDeletes {
    fn into_model(self, job: JobId) -> Result<Deletes, ManifestError> {
        Ok(match self {
            FileDeletes::Bitmap { rows, bitmap } => {
                Deletes::Bitmap { rows, bytes: bytes_of(&bitmap)? }
            }
            FileDeletes::Vector { rows, at, file_bytes, offset, bytes } => {
                let file = at.into_model(job)?;
                Deletes::Vector(DeletionVector { rows, file, file_bytes, offset, bytes })
            }
            FileDeletes::Shared { list, start, end } => {
                Deletes::Shared { list, files: Span { start, end } }
            }
        })
    }
}

impl DeleteFileList {
    fn into_model(self) -> Result<DeleteFiles, ManifestError> {
        let file = |DeleteObject { url, etag, bytes }| {
            object(&url, etag).map(|object| DeleteFile { object, bytes })
        };
        Ok(DeleteFiles {
            key: self.key.map(|key| bytes_of(&key).map(Schema)).transpose()?,
            files: self.files.into_iter().map(file).collect::<Result<_, _>>()?,
        })
    }
}

fn object(url: &str, etag: String) -> Result<Object, ManifestError> {
    Ok(Object { url: Url::of_stored(url).map_err(|_| damaged("it has a bad URL"))?, etag })
}

fn hexadecimal(bytes: &[u8]) -> String {
    let digit = |it: u8| char::from_digit(it.into(), 16).expect("it is half a byte");
    bytes.iter().flat_map(|byte| [byte >> 4, byte & 15].map(digit)).collect()
}

fn bytes_of(hexadecimal: &str) -> Result<Vec<u8>, ManifestError> {
    let byte = |at| number(hexadecimal.get(at..at + 2).unwrap_or_default()).map(|it| it as u8);
    (0..hexadecimal.len()).step_by(2).map(byte).collect()
}

fn redundancy_name(redundancy: Redundancy) -> Option<&'static str> {
    REDUNDANCY_NAMES.iter().find(|(it, _)| *it == redundancy).map(|&(_, name)| name)
}

fn parse_redundancy(name: &str) -> Result<Redundancy, StoredError> {
    let known = REDUNDANCY_NAMES.iter().find(|(_, it)| *it == name).map(|it| it.0);
    known.ok_or_else(|| StoredError::Later(format!("copies across `{name}`")))
}

fn number(hexadecimal: &str) -> Result<u64, ManifestError> {
    u64::from_str_radix(hexadecimal, 16).map_err(|_| damaged("a number is not hexadecimal"))
}
