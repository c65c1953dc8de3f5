//! Answers S3's requests to list and to read. `s3s` refuses every other.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use lazyjoin_client::FileBytes;
use lazyjoin_model::{DELTA_LOG_FOLDER, TableFile};
use lazyjoin_storage::vector_file;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};
use s3s::dto::{
    self, CommonPrefix, ETag, EncodingType, GetBucketLocationInput, GetBucketLocationOutput,
    GetObjectInput, GetObjectOutput, HeadBucketInput, HeadBucketOutput, HeadObjectInput,
    HeadObjectOutput, ListBucketsInput, ListBucketsOutput, ListObjectsInput, ListObjectsOutput,
    ListObjectsV2Input, ListObjectsV2Output, Object, StreamingBlob,
};
use s3s::{S3, S3Request, S3Response, S3Result, s3_error};
use tokio::sync::mpsc;
use tokio::time::timeout;
use xxhash_rust::xxh3::xxh3_64;

use crate::access::{Access, Reader};
use crate::checks::check_file;
use crate::conditions::Conditions;
use crate::delta_log::{Dialect, log_of};
use crate::listing::{Page, Query};
use crate::names::{BUCKET, Form, NOT_PLAIN, Name, Tag};
use crate::refusal::Refusal;
use crate::transfers::Transfers;
use crate::versions::{Version, Versions};

/// How long a request waits for its first piece to be admitted.
const QUEUE_TIME_MAX: Duration = Duration::from_secs(10);
/// A reader must open the file to learn why it cannot, and would skip one that is empty.
const NOT_PLAIN_BYTES: u64 = 1024;
const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'.').remove(b'/');

pub(crate) struct Bucket {
    pub access: &'static Access,
    pub versions: Versions,
    pub transfers: Transfers,
}

/// The bytes of one object: some that the gateway has made, and then a part of a stored file.
struct Contents {
    version: Arc<Version>,
    made: Bytes,
    stored: Option<(TableFile, Range<u64>)>,
}

impl Contents {
    fn bytes(&self) -> u64 {
        self.made.len() as u64 + self.stored.as_ref().map_or(0, |(_, it)| it.end - it.start)
    }
}

/// It has the form of an upload's in parts, so that no reader takes it for an MD5 sum.
fn etag(version: &Version, name: &str, dialect: Dialect) -> ETag {
    let Tag { number, digest } = version.tag;
    let is_other =
        name.starts_with(DELTA_LOG_FOLDER) && dialect.for_version(version) == Dialect::Spark;
    let text = format!("{number} {digest} {name}");
    ETag::Strong(format!("{:016x}-1", xxh3_64(text.as_bytes()) ^ u64::from(is_other)))
}

/// The part of an object that a request asks for, and its `Content-Range` unless that is all of it.
fn part(asked: Option<dto::Range>, bytes: u64) -> S3Result<(Range<u64>, Option<String>)> {
    let Some(range) = asked.map(|it| it.check(bytes)).transpose()? else {
        return Ok((0..bytes, None));
    };
    let header = format!("bytes {}-{}/{bytes}", range.start, range.end - 1);
    Ok((range, Some(header)))
}

/// The library has the same fields in two types.
macro_rules! conditions_of {
    ($input:expr) => {
        Conditions {
            if_match: $input.if_match,
            if_none_match: $input.if_none_match,
            if_modified_since: $input.if_modified_since,
            if_unmodified_since: $input.if_unmodified_since,
        }
    };
}

impl Bucket {
    async fn find(
        &'static self,
        key: &str,
        dialect: Dialect,
        conditions: Conditions,
    ) -> S3Result<(Contents, ETag)> {
        let (table, name) = key.split_once('/').ok_or(Refusal::Absent)?;
        let parsed = Name::parse(name).ok_or(Refusal::Absent)?;
        let contents = self.contents(table, parsed, dialect).await?;
        let etag = etag(&contents.version, name, dialect);
        conditions.check(&etag, contents.version.opened_at)?;
        Ok((contents, etag))
    }

    async fn contents(
        &'static self,
        table: &str,
        name: Name<'_>,
        dialect: Dialect,
    ) -> Result<Contents, Refusal> {
        let (tag, index) = match name {
            Name::Data(tag, index, _) | Name::Vector(tag, index) => (tag, index),
            Name::NotPlain => {
                let reason = self.versions.latest(table).await?.obstacle_to_plain;
                return Err(reason.map_or(Refusal::Withdrawn, |reason| {
                    Refusal::Unservable(format!("read `{table}` as a Delta table, since {reason}"))
                }));
            }
            Name::Log(file, number) => {
                let version = match number {
                    // Readers find the end of a log by asking for a commit that is not there.
                    Some(number) => match self.versions.numbered(table, number).await {
                        Err(Refusal::Withdrawn) if !file.contains("checkpoint") => {
                            Err(Refusal::Absent)
                        }
                        found => found,
                    },
                    None => self.versions.latest(table).await,
                }?;
                let log = log_of(&version, dialect, &self.versions, &self.transfers).await?;
                let (_, made) = log.0.iter().find(|it| it.0 == file).ok_or(Refusal::Absent)?;
                return Ok(Contents { version, made: made.clone(), stored: None });
            }
        };
        let version = self.versions.numbered(table, tag.number).await?;
        if version.tag != tag {
            return Err(Refusal::Withdrawn);
        }
        let table = version.files.table();
        let file = table.files.get(index).ok_or(Refusal::Absent)?;
        let (made, stored) = match (name, file.vector().zip(table.vector_file_of(file))) {
            (Name::Data(.., form), _) => {
                check_file((&version, index), form, &self.versions, &self.transfers).await?;
                (Bytes::new(), (file.clone(), 0..file.stats.bytes))
            }
            (_, Some((vector, holder))) => (
                Bytes::from_static(&vector_file::HEADER),
                (holder.clone(), vector.offset..vector.offset + vector.bytes),
            ),
            (_, None) => return Err(Refusal::Absent),
        };
        Ok(Contents { version, made, stored: Some(stored) })
    }

    /// Sends a range of an object in pieces. Each is fetched only when there is room for it in `pieces`.
    async fn send(
        &self,
        contents: &Contents,
        mut range: Range<u64>,
        reader: &Reader,
        pieces: &mpsc::Sender<Result<Bytes, Refusal>>,
    ) -> Result<(), Refusal> {
        let Contents { version, made, stored } = contents;
        let mut stored = stored.as_ref().map(|(file, part)| (version.files.open(file), part.start));
        let (made_end, mut queue_time_max) = (made.len() as u64, QUEUE_TIME_MAX);
        while !range.is_empty() {
            let Ok(room) = pieces.reserve().await else { break };
            reader.peer.progress.notify_one();
            let stored = stored.as_mut().filter(|_| range.start >= made_end);
            let rest = match &stored {
                Some((_, start)) => range.start - made_end + start..range.end - made_end + start,
                None => FileBytes::first_piece(&(range.start..range.end.min(made_end))),
            };
            // An answer that has begun can no longer be refused.
            let patience = std::mem::replace(&mut queue_time_max, Duration::MAX);
            let admission = timeout(patience, self.transfers.admit(Some(&reader.key), &rest)).await;
            let admission = admission.or(Err(Refusal::Busy("transfers")))?;
            self.access.check_key(&reader.key).await?;
            self.versions.renew(version).await?;
            let sent = admission.sent();
            let piece = match stored {
                Some((file, _)) => admission
                    .fetch(file, &rest)
                    .await
                    .inspect_err(|_| self.versions.doubt(version))?,
                None => admission.hold(made.slice(rest.start as usize..rest.end as usize)),
            };
            range.start += piece.len() as u64;
            room.send(Ok(piece));
            if range.is_empty() || !self.transfers.may_read_ahead() {
                sent.cancelled().await;
            }
        }
        Ok(())
    }

    async fn list(&'static self, query: &Query<'_>, dialect: Dialect) -> Result<Page, Refusal> {
        let Some((table, rest)) = query.prefix.split_once('/') else {
            if query.delimiter != Some("/") {
                let reason =
                    "list one table's folder at a time, or list the tables with the delimiter `/`";
                return Err(Refusal::Unservable(reason.into()));
            }
            let tables = self.versions.client.tables().await?.into_iter();
            let mut folders =
                Vec::from_iter(tables.filter(|it| !it.name.contains('/')).map(|it| it.name + "/"));
            folders.sort();
            return Ok(query.page(folders.into_iter().map(|it| (it, Object::default()))));
        };
        // A later page is of the same version as the first.
        let last =
            query.after.strip_prefix(table).and_then(|it| Name::parse(it.strip_prefix('/')?));
        let (found, first) = match last {
            Some(Name::Data(tag, index, _)) => {
                let version = self.versions.numbered(table, tag.number).await?;
                (if version.tag == tag { Ok(version) } else { Err(Refusal::Withdrawn) }, index)
            }
            _ => (self.versions.latest(table).await, 0),
        };
        let version = match found {
            Err(Refusal::Absent) => return Ok(Page::default()),
            found => found?,
        };
        let entry = |name: String, bytes: u64| {
            let object = Object {
                e_tag: Some(etag(&version, &name, dialect)),
                last_modified: Some(version.opened_at.into()),
                size: Some(bytes as i64),
                ..Object::default()
            };
            (format!("{table}/{name}"), object)
        };
        if rest.starts_with(DELTA_LOG_FOLDER) {
            let log = log_of(&version, dialect, &self.versions, &self.transfers).await?;
            let files = log
                .0
                .iter()
                .map(|(name, it)| entry(format!("{DELTA_LOG_FOLDER}/{name}"), it.len() as u64));
            return Ok(query.page(files));
        }
        if version.obstacle_to_plain.is_some() {
            return Ok(query.page([entry(NOT_PLAIN.into(), NOT_PLAIN_BYTES)].into_iter()));
        }
        let files = version.files.table().files.iter().enumerate().skip(first);
        Ok(query.page(
            files.map(|(index, it)| {
                entry(version.tag.data_name(index, Form::Plain), it.stats.bytes)
            }),
        ))
    }
}

fn escape(text: &str) -> String {
    utf8_percent_encode(text, ESCAPED).to_string()
}

/// Spells the keys of a listing as its request asks.
struct Spelling<'a>(&'a Option<EncodingType>);

impl Spelling<'_> {
    fn of(&self, text: String) -> String {
        if self.0.is_some() { escape(&text) } else { text }
    }

    fn objects(&self, objects: Vec<(String, Object)>) -> Option<Vec<Object>> {
        Some(
            objects.into_iter().map(|(key, it)| Object { key: Some(self.of(key)), ..it }).collect(),
        )
    }

    fn folders(&self, folders: Vec<String>) -> Option<Vec<CommonPrefix>> {
        Some(folders.into_iter().map(|it| CommonPrefix { prefix: Some(self.of(it)) }).collect())
    }
}

#[async_trait::async_trait]
impl S3 for &'static Bucket {
    async fn get_object(
        &self,
        request: S3Request<GetObjectInput>,
    ) -> S3Result<S3Response<GetObjectOutput>> {
        let (bucket, input) = (*self, request.input);
        if input.part_number.is_some() {
            return Err(s3_error!(NotImplemented, "ask for a range, and not for a part"));
        }
        let reader = request.extensions.get::<Reader>().expect("it has been admitted").clone();
        let (contents, etag) =
            bucket.find(&input.key, Dialect::of(&request.headers), conditions_of!(input)).await?;
        let (range, content_range) = part(input.range, contents.bytes())?;
        let (length, opened_at) = (range.end - range.start, contents.version.opened_at);

        let (sender, mut pieces) = mpsc::channel(1);
        tokio::spawn(async move {
            let outcome = tokio::select! {
                outcome = bucket.send(&contents, range, &reader, &sender) => outcome,
                () = sender.closed() => Ok(()),
            };
            if let Err(refusal) = outcome {
                sender.send(Err(refusal)).await.ok();
            }
        });
        // A failure before the first byte gets a status. A later one cuts the answer short of its length.
        let first = pieces.recv().await.transpose()?;
        let rest = stream::poll_fn(move |context| pieces.poll_recv(context));
        Ok(S3Response::new(GetObjectOutput {
            body: Some(StreamingBlob::wrap(stream::iter(first.map(Ok)).chain(rest))),
            accept_ranges: Some("bytes".into()),
            content_length: Some(length as i64),
            content_range,
            e_tag: Some(etag),
            last_modified: Some(opened_at.into()),
            ..GetObjectOutput::default()
        }))
    }

    async fn head_object(
        &self,
        request: S3Request<HeadObjectInput>,
    ) -> S3Result<S3Response<HeadObjectOutput>> {
        let (input, dialect) = (request.input, Dialect::of(&request.headers));
        let (contents, etag) = self.find(&input.key, dialect, conditions_of!(input)).await?;
        let (range, content_range) = part(input.range, contents.bytes())?;
        Ok(S3Response::new(HeadObjectOutput {
            accept_ranges: Some("bytes".into()),
            content_length: Some((range.end - range.start) as i64),
            content_range,
            e_tag: Some(etag),
            last_modified: Some(contents.version.opened_at.into()),
            ..HeadObjectOutput::default()
        }))
    }

    async fn list_objects_v2(
        &self,
        request: S3Request<ListObjectsV2Input>,
    ) -> S3Result<S3Response<ListObjectsV2Output>> {
        let input = request.input;
        let token = input
            .continuation_token
            .as_deref()
            .map(|it| percent_decode_str(it).decode_utf8_lossy());
        let query = Query {
            prefix: input.prefix.as_deref().unwrap_or_default(),
            delimiter: input.delimiter.as_deref(),
            after: token.as_deref().or(input.start_after.as_deref()).unwrap_or_default(),
            keys_max: input.max_keys,
        };
        let page = self.list(&query, Dialect::of(&request.headers)).await?;
        let spelling = Spelling(&input.encoding_type);
        Ok(S3Response::new(ListObjectsV2Output {
            name: Some(input.bucket),
            prefix: Some(spelling.of(query.prefix.into())),
            max_keys: Some(query.keys_max() as i32),
            key_count: Some((page.objects.len() + page.folders.len()) as i32),
            is_truncated: Some(page.next.is_some()),
            next_continuation_token: page.next.as_deref().map(escape),
            contents: spelling.objects(page.objects),
            common_prefixes: spelling.folders(page.folders),
            delimiter: input.delimiter.map(|it| spelling.of(it)),
            start_after: input.start_after.map(|it| spelling.of(it)),
            continuation_token: input.continuation_token,
            encoding_type: input.encoding_type,
            request_charged: None,
        }))
    }

    async fn list_objects(
        &self,
        request: S3Request<ListObjectsInput>,
    ) -> S3Result<S3Response<ListObjectsOutput>> {
        let input = request.input;
        let query = Query {
            prefix: input.prefix.as_deref().unwrap_or_default(),
            delimiter: input.delimiter.as_deref(),
            after: input.marker.as_deref().unwrap_or_default(),
            keys_max: input.max_keys,
        };
        let page = self.list(&query, Dialect::of(&request.headers)).await?;
        let spelling = Spelling(&input.encoding_type);
        Ok(S3Response::new(ListObjectsOutput {
            name: Some(input.bucket),
            prefix: Some(spelling.of(query.prefix.into())),
            marker: Some(spelling.of(query.after.into())),
            max_keys: Some(query.keys_max() as i32),
            is_truncated: Some(page.next.is_some()),
            next_marker: page.next.map(|it| spelling.of(it)),
            contents: spelling.objects(page.objects),
            common_prefixes: spelling.folders(page.folders),
            delimiter: input.delimiter.map(|it| spelling.of(it)),
            encoding_type: input.encoding_type,
            request_charged: None,
        }))
    }

    async fn list_buckets(
        &self,
        _: S3Request<ListBucketsInput>,
    ) -> S3Result<S3Response<ListBucketsOutput>> {
        let (name, creation_date) = (Some(BUCKET.into()), Some(dto::Timestamp::default()));
        let buckets = Some(vec![dto::Bucket { name, creation_date, bucket_region: None }]);
        Ok(S3Response::new(ListBucketsOutput { buckets, ..ListBucketsOutput::default() }))
    }

    async fn head_bucket(
        &self,
        _: S3Request<HeadBucketInput>,
    ) -> S3Result<S3Response<HeadBucketOutput>> {
        Ok(S3Response::new(HeadBucketOutput::default()))
    }

    async fn get_bucket_location(
        &self,
        _: S3Request<GetBucketLocationInput>,
    ) -> S3Result<S3Response<GetBucketLocationOutput>> {
        Ok(S3Response::new(GetBucketLocationOutput::default()))
    }
}
