//! Every method must give a frame that reads back as its page.

use proptest::prelude::*;
use rand::distr::weighted::WeightedIndex;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom as _;
use rand::{Rng as _, SeedableRng as _};

use super::*;

const METHODS: [Method; 5] =
    [Method::Shaped, Method::Prefixes, Method::Stored, Method::Huffman, Method::Search];

fn page<'a>(head: &[u8], shape: Shape<'a>) -> PageBody<'a> {
    let mut body = PageBody { bytes: head.into(), ..PageBody::default() };
    body.end_section();
    PageBody { shape: Some((head.len(), shape)), ..body }
}

fn text(head: &[u8], strings: &[Vec<u8>]) -> PageBody<'static> {
    let (bytes, mut end) = (strings.concat(), 0);
    let mut starts = vec![0; bytes.len() / 8 + 1];
    for string in strings {
        starts[end / 8] |= 1 << (end % 8);
        end += string.len();
    }
    let mut body = page(head, Shape::Text(starts));
    body.bytes.extend(bytes);
    body
}

/// Reads a frame both whole and as a stream, which has only the frame's window.
fn read(frame: &[u8], bytes: usize) -> Vec<u8> {
    let content = zstd::bulk::decompress(frame, bytes).unwrap();
    assert!(zstd::decode_all(frame).unwrap() == content);
    content
}

fn check_methods(compressor: &mut Compressor, mut body: PageBody, expected: &[u8]) {
    assert_eq!(body.len(), expected.len());
    for method in METHODS {
        assert!(
            read(&compressor.compress(&mut body, method), body.len()) == expected,
            "{method:?}"
        );
    }
}

/// Bytes of so many kinds, of which each is less common than the one before.
fn skewed_bytes(rng: &mut StdRng, count: usize) -> Vec<u8> {
    let kinds = *[1, 2, 3, 17, 128, 129, 200, 256usize].choose(rng).unwrap();
    let decay = *[1.0, 0.98, 0.9, 0.62, 0.5, 0.05].choose(rng).unwrap();
    let weights = std::iter::successors(Some(1.0), |weight: &f64| Some(weight * decay));
    let kinds = WeightedIndex::new(weights.take(kinds)).unwrap();
    let (first, step) =
        (rng.random::<u8>() & rng.random::<u8>(), *[1, 1, 37, 255].choose(rng).unwrap());
    (0..count).map(|_| first.wrapping_add((rng.sample(&kinds) * step) as u8)).collect()
}

/// A number below two to the power of `bits_max`, of any width.
fn of_any_width(rng: &mut StdRng, bits_max: u32) -> usize {
    let bits = rng.random_range(0..=bits_max);
    rng.random_range(0..1 << bits)
}

proptest! {
    #[test]
    fn fuzz_frames_of_pages(
        head in prop::collection::vec(0..3u8, 0..400),
        count in prop_oneof![10 => 0..40usize, 10 => 0..2000usize, 2 => 15_350..15_370usize,
            1 => 0..40_000usize],
        // Few bits vary in each byte, so that matches have every length.
        mask in prop::array::uniform8(prop::sample::select(&[0, 0, 1, 7, 0xffu8])),
        size in prop::sample::select(&[2, 4, 8usize]),
        stretch in prop::sample::select(&[1, 4u32]),
        seed: u64,
    ) {
        let (mut rng, mask) = (StdRng::seed_from_u64(seed), u64::from_le_bytes(mask));
        let words = Vec::from_iter((0..count).map(|_| seed ^ rng.random::<u64>() & mask));
        let lengths = Vec::from_iter((0..count).map(|_| {
            let length_max = if rng.random_range(0..4 * count) == 0 { 40_000 } else { 4 };
            stretch * rng.random_range(1..length_max)
        }));
        let run = |(word, &length): (&u64, &u32)| word.to_le_bytes()[..size].repeat(length as usize);
        let runs = Vec::from_iter(words.iter().zip(&lengths).flat_map(run));
        let doubles = Vec::from_iter(words.iter().flat_map(|it| it.to_le_bytes()));
        let vocabulary = Vec::from_iter((0..1 + of_any_width(&mut rng, 10)).map(|_| {
            let length = of_any_width(&mut rng, 6);
            skewed_bytes(&mut rng, length)
        }));
        let strings = Vec::from_iter((0..count).map(|_| {
            let length = rng.random_range(0..3);
            Vec::from_iter((0..length).map(|_| &vocabulary.choose(&mut rng).unwrap()[..])).join(&b' ')
        }));
        let repeats = Repeats { size, numbers: words.clone(), lengths };
        let mut compressor = Compressor::new(1.0);
        // Runs of two to six bytes are shorter than a match, or cost as much as one saves.
        let are_runs_tiny = size == 2 && stretch == 1;
        for (mut body, values, may_give_up) in [
            (text(&head, &strings), strings.concat(), false),
            (page(&head, Shape::Doubles(&words)), doubles, false),
            (page(&head, Shape::Repeats(repeats)), runs, are_runs_tiny),
        ] {
            // The search takes over from a matcher that gives up, which would hide its bug.
            let is_short = |it: Vec<u8>| 2 * it.len() < values.len();
            if count > 100 && compressor.without_search(&mut body, Method::Shaped).is_none() {
                prop_assert!(may_give_up || !is_short(compressor.compress(&mut body, Method::Huffman)));
            }
            check_methods(&mut compressor, body, &[&head[..], &values].concat());
        }
    }
}

#[test]
fn a_trial_finds_the_quickest_method_that_loses_little() {
    let mut rng = StdRng::seed_from_u64(1);
    let trial = |mut body: PageBody| {
        let (method, frame) = Compressor::new(1.02).compress_by_trial(&mut body);
        assert!(read(&frame, body.len()) == body.bytes);
        method
    };
    let mut chosen = |word: fn(u64, u64) -> u64| {
        let words = Vec::from_iter((0..100_000).map(|at| word(at, rng.random())));
        trial(page(&[], Shape::Doubles(&words)))
    };
    assert_eq!(chosen(|_, random| random), Method::Stored);
    assert_eq!(chosen(|_, random| random & 0x0f0f_0f0f_0f0f_0f0f), Method::Huffman);
    let latitude = |_, it: u64| ((36_000_000 + it % 22_000_000) as f64 / 1e6).to_bits();
    assert_eq!(chosen(latitude), Method::Shaped);
    assert_eq!(chosen(|at, _| crate::column::hash::mix(at / 50)), Method::Search);

    let mut letters = |count| Vec::from_iter((0..count).map(|_| rng.random_range(b'a'..=b'z')));
    let (vocabulary, paragraph) =
        (Vec::from_iter((0..500).map(|it| letters(7 + it % 5))), letters(999));
    let mut word = || vocabulary.choose(&mut rng).unwrap().as_slice();
    let phrases = Vec::from_iter((0..20_000).map(|_| [word(), word(), word()].join(&b' ')));
    assert_eq!(trial(text(&[], &phrases)), Method::Shaped);
    let mut keys = Vec::from_iter(
        (0..20_000).map(|_| format!("order-{:016x}", rng.random::<u64>()).into_bytes()),
    );
    keys.sort();
    assert_eq!(trial(text(&[], &keys)), Method::Prefixes);
    assert_eq!(trial(text(&[], &vec![paragraph; 200])), Method::Search);
}
