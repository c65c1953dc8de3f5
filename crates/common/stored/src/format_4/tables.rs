//! Tables, and writes to object storage.

use super::*;

pub type Schema = Vec<u8>;
pub type Checksum = u64;
pub type Url = String;
pub type PartitionValues = String;
pub type TableIdentity = u64;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WriteOptions {
    pub format: OutputFormat,
    pub mode: Option<WriteMode>,
    pub partition_by: Vec<PartitionField>,
    pub file_bytes: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum OutputFormat {
    Delta,
    Iceberg,
    Files(Option<Layout>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Layout {
    pub schema: Schema,
    pub partition_by: Vec<PartitionField>,
    pub stores_partition_columns: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PartitionField {
    pub name: String,
    pub source: Vec<String>,
    pub transform: Transform,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Transform {
    Identity,
    Bucket(u32),
    Truncate(u32),
    Year,
    Month,
    Day,
    Hour,
    Void,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum WriteMode {
    Create,
    Append,
    Replace,
    ReplacePartitions,
    ReplaceSchema,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Part {
    pub index: u32,
    pub count: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FileStats {
    pub bytes: u64,
    pub rows: u64,
    pub decoded_bytes: u64,
    pub parts_max: u32,
    pub checksum: Checksum,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Table {
    pub job: JobId,
    pub schema: Schema,
    pub files: Vec<TableFile>,
    pub delete_files: Vec<DeleteFiles>,
    pub origin: Option<Origin>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TableFile {
    pub location: Location,
    pub stats: FileStats,
    pub partition_values: PartitionValues,
    pub deletes: Vec<Deletes>,
    pub holders: Vec<WorkerId>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Location {
    Input(String),
    Store(SegmentId),
    Object(Object),
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Object {
    pub url: Url,
    pub etag: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Deletes {
    Bitmap { rows: u64, bytes: Vec<u8> },
    Vector(DeletionVector),
    Shared { list: u32, files: Span },
    Files(DeleteFiles),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeletionVector {
    pub rows: u64,
    pub file: Location,
    pub file_bytes: u64,
    pub offset: u64,
    pub bytes: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeleteFiles {
    pub key: Option<Schema>,
    pub files: Vec<DeleteFile>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeleteFile {
    pub object: Object,
    pub bytes: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Origin {
    pub table: TableIdentity,
    pub version: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Output {
    pub folder: Url,
    pub layout: Layout,
    pub base: Vec<u8>,
    pub warnings: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Compaction {
    pub run: u64,
    pub small_bytes: u64,
    pub file_bytes: u64,
    pub task_bytes: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FileLists {
    pub run: u64,
    pub count: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Intent {
    pub version: u64,
    pub time_millis: u64,
    pub token: Vec<u8>,
    pub files_digest: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Commit {
    pub version: u64,
    pub files: u64,
    pub rows: u64,
    pub bytes: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OrphanObjects {
    pub job: JobId,
    pub folder: Url,
    pub published: Option<FileLists>,
    pub files_digest: Option<u64>,
}
