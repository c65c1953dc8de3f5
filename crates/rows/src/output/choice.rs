//! Chooses encodings by compressing a sample in each of those that all common readers know.

use parquet::basic::Encoding;

use super::encode;
use super::pages::{Body, Compressor};
use crate::bits::width;
use crate::column::{Kind, Values, length_of};
use crate::schema::Physical;

const SAMPLE_SLICES: usize = 4;
const SLICE_VALUES: usize = 256;
const SLICE_BYTES: usize = 16 << 10;

/// How dictionary indexes are laid out. All are one encoding to a reader, but not to zstd.
#[derive(Clone, Copy, Debug)]
pub enum Layout {
    Tight,
    /// At a width that keeps to byte boundaries, where zstd can see which indexes are common.
    Aligned,
    /// Every index as a run, however short.
    Runs,
}

impl Layout {
    pub fn write(self, indexes: &[u32], dictionary_len: usize, body: &mut Body) {
        let tight = width(dictionary_len.saturating_sub(1) as u64).max(1);
        let (width, run_min) = match self {
            Layout::Tight => (tight, 16),
            Layout::Aligned if tight > 16 => (tight.next_multiple_of(8), 32),
            Layout::Aligned => (tight.next_power_of_two(), 32),
            Layout::Runs => (tight, 1),
        };
        body.bytes.push(width as u8);
        encode::hybrid(indexes, width, run_min, &mut body.bytes);
    }
}

/// A way to store something, and about how many bytes it would take.
pub type Priced<T> = (T, f64);

/// The encodings, besides a dictionary, that may be used for a leaf.
pub fn candidates(physical: Physical, read_as_dictionary: bool) -> &'static [Encoding] {
    use Encoding::*;
    match physical {
        // Arrow C++ cannot read delta encodings into a dictionary array.
        _ if read_as_dictionary => &[PLAIN],
        Physical::Int32 | Physical::Int64 => &[PLAIN, DELTA_BINARY_PACKED],
        Physical::Float | Physical::Double => &[PLAIN, BYTE_STREAM_SPLIT],
        Physical::Bytes => &[PLAIN, DELTA_LENGTH_BYTE_ARRAY, DELTA_BYTE_ARRAY],
        Physical::Boolean | Physical::Fixed(_) => &[PLAIN],
    }
}

pub fn best_encoding(
    candidates: &[Encoding],
    physical: Physical,
    values: &Values,
    words: &[u64],
    zstd: &mut Compressor,
) -> Priced<Encoding> {
    let bytes = |&word: &u64| if values.kind == Kind::Bytes { length_of(word) } else { 0 };
    let sample = sample(words, bytes);
    if sample.is_empty() {
        return (Encoding::PLAIN, words.iter().map(bytes).sum::<usize>() as f64);
    }
    let write =
        |encoding, body: &mut Body| encode::values(encoding, physical, values, &sample, body);
    cheapest(candidates, words.len() as f64 / sample.len() as f64, zstd, write)
}

pub fn best_layout(
    indexes: &[u32],
    dictionary_len: usize,
    zstd: &mut Compressor,
) -> Priced<Layout> {
    let sample = sample(indexes, |_| 0);
    let write = |layout: Layout, body: &mut Body| layout.write(&sample, dictionary_len, body);
    let layouts = [Layout::Tight, Layout::Aligned, Layout::Runs];
    cheapest(&layouts, indexes.len() as f64 / sample.len() as f64, zstd, write)
}

/// How much of what a page added to a dictionary later pages can be expected to add as well: near one
/// if new values keep coming, and near zero if the dictionary is about complete.
pub fn novelty(indexes: &[u32], known: usize) -> f64 {
    let mut known = known as u32;
    let mut rate = |half: &[u32]| {
        let before = known;
        known = half.iter().fold(known, |known, &index| known.max(index + 1));
        f64::from(known - before + 1) / (half.chunk_by(|a, b| a == b).count() + 1) as f64
    };
    let (early, late) = indexes.split_at(indexes.len() / 2);
    let early = rate(early);
    (rate(late) / early).clamp(0.15, 1.0)
}

fn cheapest<T: Copy>(
    options: &[T],
    scale: f64,
    zstd: &mut Compressor,
    write: impl Fn(T, &mut Body),
) -> Priced<T> {
    let price = |&option: &T| {
        let mut body = Body::default();
        write(option, &mut body);
        (option, zstd.compress(&body).len())
    };
    let (option, bytes) =
        options.iter().map(price).min_by_key(|priced| priced.1).expect("there are options");
    (option, bytes as f64 * scale)
}

/// A few unbroken slices, since encodings live on what neighbours share.
fn sample<T: Copy>(items: &[T], bytes: impl Fn(&T) -> usize) -> Vec<T> {
    let mut sample = Vec::new();
    for stretch in items.chunks(items.len().div_ceil(SAMPLE_SLICES).max(1)) {
        let mut total = 0;
        sample.extend(stretch.iter().take(SLICE_VALUES).take_while(|item| {
            total += bytes(item);
            total <= SLICE_BYTES
        }));
    }
    sample
}
