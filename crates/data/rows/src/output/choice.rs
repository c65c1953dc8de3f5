//! Chooses a page's encoding by compressing a sample of its values in each candidate encoding, and
//! taking the smallest.

use lazyjoin_model::Encodings;
use parquet::basic::Encoding;

use super::compress::{Compressor, PageBody};
use super::encode;
use super::page::Page;
use super::runs::expand;
use crate::bits::width;
use crate::column::scale::Decimals;
use crate::column::{Kind, Values, length_of};
use crate::schema::Physical;

/// A sample is this many slices of a page, each limited in values and in bytes.
const SAMPLE_SLICES: usize = 4;
const SLICE_VALUES: usize = 256;
const SLICE_BYTES: usize = 16 << 10;

/// Doubles with at most this many decimal places repeat their low bytes within a long page.
const RECURRING_PLACES_MAX: u8 = 6;

/// How dictionary indexes are written. To a reader all three are Parquet's RLE/bit-packing hybrid,
/// but zstd compresses them differently.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum IndexLayout {
    /// Bit-packed at the smallest width that holds the largest index.
    Tight,
    /// Bit-packed at a width that keeps to byte boundaries, so that zstd can see which indexes are
    /// common.
    Aligned,
    /// Every index as an RLE run, however short.
    Runs,
}

impl IndexLayout {
    /// Appends the values of an `RLE_DICTIONARY` page: the bit width, and then the indexes, each
    /// as often as its length says.
    pub fn write(
        self,
        indexes: &[u32],
        lengths: Option<&[u32]>,
        dictionary_len: usize,
        body: &mut PageBody,
    ) {
        let tight = width(dictionary_len.saturating_sub(1) as u64).max(1);
        let (width, run_min) = match self {
            IndexLayout::Tight => (tight, 16),
            IndexLayout::Aligned if tight > 16 => (tight.next_multiple_of(8), 32),
            IndexLayout::Aligned => (tight.next_power_of_two(), 32),
            IndexLayout::Runs => (tight, 1),
        };
        body.bytes.push(width as u8);
        let out = &mut body.bytes;
        match lengths {
            Some(lengths) if self == IndexLayout::Runs => {
                encode::runs(indexes, lengths, width, out)
            }
            Some(lengths) if width == 16 => encode::packed_repeats(indexes, lengths, body),
            Some(lengths) => encode::hybrid(&expand(indexes, lengths), width, run_min, out),
            None => encode::hybrid(indexes, width, run_min, out),
        }
    }
}

/// A way to store a page, and about how many compressed bytes it would take.
pub type Estimate<T> = (T, f64);

/// The encodings, besides a dictionary, that may be used for a leaf. Only those that all common
/// readers support are listed.
pub fn candidates(
    physical: Physical,
    read_as_dictionary: bool,
    allowed: Encodings,
) -> &'static [Encoding] {
    use Encoding::*;
    match physical {
        // Arrow C++ cannot read delta encodings into a dictionary array.
        _ if read_as_dictionary => &[PLAIN],
        Physical::Int32 | Physical::Int64 => &[PLAIN, DELTA_BINARY_PACKED],
        Physical::Float | Physical::Double => match allowed {
            // The vectorized reader of Spark 3.5 and 4.1, which is the default, lacks this one.
            Encodings::All => &[PLAIN, BYTE_STREAM_SPLIT],
            Encodings::Portable => &[PLAIN],
        },
        Physical::Bytes => &[PLAIN, DELTA_LENGTH_BYTE_ARRAY, DELTA_BYTE_ARRAY],
        Physical::Boolean | Physical::Fixed(_) => &[PLAIN],
    }
}

/// Those `candidates` that suit a page. Only one of them does not spell a string out for every row of its
/// run, which takes far longer and at best compresses a little better.
pub fn suited<'a>(candidates: &'a [Encoding], page: &Page) -> &'a [Encoding] {
    match page.lengths.is_some() && candidates.contains(&Encoding::DELTA_BYTE_ARRAY) {
        true => &[Encoding::DELTA_BYTE_ARRAY],
        false => candidates,
    }
}

/// The smallest of `candidates` for `words`, which are values in `values`.
pub fn best_encoding(
    candidates: &[Encoding],
    physical: Physical,
    values: &Values,
    words: &[u64],
    zstd: &mut Compressor,
) -> Estimate<Encoding> {
    let bytes = |&word: &u64| if values.kind == Kind::Bytes { length_of(word) } else { 0 };
    let sample = sample(words, bytes);
    if sample.is_empty() {
        return (Encoding::PLAIN, words.iter().map(bytes).sum::<usize>() as f64);
    }
    // A sample is too short to show how well such doubles compress as they are.
    let has_recurring_bytes = physical == Physical::Double
        && Decimals::of(values.kind, &sample).is_some_and(|it| it.places <= RECURRING_PLACES_MAX);
    let candidates = if has_recurring_bytes { &[Encoding::PLAIN] } else { candidates };
    let write = |encoding| {
        let mut body = PageBody::default();
        encode::values(encoding, physical, values, (&sample, None), &mut body);
        body
    };
    cheapest(candidates, words.len() as f64 / sample.len() as f64, zstd, write)
}

/// The smallest way to write a page of dictionary indexes.
pub fn best_layout(
    indexes: &[u32],
    dictionary_len: usize,
    zstd: &mut Compressor,
) -> Estimate<IndexLayout> {
    let sample = sample(indexes, |_| 0);
    let write = |layout: IndexLayout| {
        let mut body = PageBody::default();
        layout.write(&sample, None, dictionary_len, &mut body);
        body
    };
    let layouts = [IndexLayout::Tight, IndexLayout::Aligned, IndexLayout::Runs];
    cheapest(&layouts, indexes.len() as f64 / sample.len() as f64, zstd, write)
}

/// Predicts how fast a dictionary will keep growing, as a fraction of what this page added to its
/// `known` entries.
///
/// It compares the rate of new values in the two halves of the page. The result is near one if new
/// values keep coming, and small if the dictionary is nearly complete.
pub fn expected_growth(indexes: &[u32], known: usize) -> f64 {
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

/// Compresses a sample in each of the `options`. `scale` is the size of the page divided by that of
/// the sample.
fn cheapest<'a, T: Copy>(
    options: &[T],
    scale: f64,
    zstd: &mut Compressor,
    write: impl Fn(T) -> PageBody<'a>,
) -> Estimate<T> {
    let compress = |&option: &T| (option, zstd.search(&mut write(option), &[]).len());
    let (option, bytes) =
        options.iter().map(compress).min_by_key(|it| it.1).expect("there are options");
    (option, bytes as f64 * scale)
}

/// A few contiguous slices of `items`. Single values would not do, because encodings exploit what
/// neighbours have in common.
fn sample<T: Copy>(items: &[T], bytes: impl Fn(&T) -> usize) -> Vec<T> {
    let mut sample = Vec::new();
    for slice in items.chunks(items.len().div_ceil(SAMPLE_SLICES).max(1)) {
        let mut total = 0;
        sample.extend(slice.iter().take(SLICE_VALUES).take_while(|item| {
            total += bytes(item);
            total <= SLICE_BYTES
        }));
    }
    sample
}
