//! Hostile text never panics, overflows a stack or takes more than a fixed amount of memory, from
//! parsing to evaluation. Bytes allocated in all stand in for time. `./fuzz predicates` runs more.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use arrow_array::{ArrayRef, Int64Array, StringArray};
use arrow_schema::DataType;
use lazyjoin_predicate::{Bounds, Columns, Predicate, Syntax};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::select;

const ROWS: usize = 32;
const PEAK_BYTES_MAX: usize = 64 << 20;
const ALLOCATED_BYTES_MAX: usize = 1 << 30;

/// Each `?` stands for what has been built so far, and each `$` for a long literal.
const FORMS: &str = "nullif(?, s);nullif(?, '');coalesce(?, ?);? || ?;? || $;lower(?);(?);\
    length(?)::TEXT;(? BETWEEN ? AND s)::TEXT;CASE ? WHEN s THEN s WHEN 'a' THEN $ END;\
    (? IN (s, NULL, $))::TEXT;(? ILIKE '%a_%_a%_')::TEXT;(? LIKE $)::TEXT;contains(?, $)::TEXT;\
    substring(?, i);CAST(? AS TEXT);TRY_CAST(? AS DATE)::TEXT;NOT ?;-?;ceil(?);ceil(? x);\
    position(? IN s);position(?);trim(? FROM;INTERVAL ?;CASE WHEN ?;extract(day FROM ?);(SELECT ?);\
    (SELECT * FROM (?));? IN ((?));ARRAY[?];?[1];?.a;STRUCT<?>;f(a => ?);substring(?, 1, 2, 3);\
    convert(?, a);overlay(?);exists(?);? IS NULL;? AT TIME ZONE ?;? OR ?;(?, ?);time(?);map(?);\
    repeat(?, 9);repeat(?, 4000000000000000000);lpad(?, 400000, s);rpad(?, -1, ?);replace(?, s, $);hex(?);\
    concat_ws(?, ?, s, s);md5(?);regexp_replace(?, '', $, 'g');regexp_extract(?, '(\\pL|a){2}');\
    regexp_matches(?, $)::TEXT;strftime(?::DATE, $);?::BLOB::TEXT;translate(?, 'a', '日');error(?)";
const PIECES: &str = "0;1;9;00;12;2020;99999999999;-;+;.;:;/; ;T;Z;e;E;_;0x;\\x;\\;é; (BC);inf;%";
const TYPES: &str =
    "TINYINT;UBIGINT;DECIMAL(38, 38);DECIMAL(38, 0);FLOAT;BOOLEAN;DATE;TIME;TIMESTAMP";

fn one_of(choices: &'static str) -> impl Strategy<Value = &'static str> {
    select(Vec::from_iter(choices.split(';')))
}

proptest! {
    #[test]
    fn fuzz_predicates_that_nest(
        layers in vec((one_of(FORMS), prop_oneof![3 => 1..4usize, 2 => 4..50usize, 1 => 50..2000usize]), 1..4),
        literal_bytes in select(vec![1, 200, 20_000, 100_000]),
    ) {
        let (mut text, literal) = ("s".to_owned(), format!("'{}'", "a".repeat(literal_bytes)));
        for form in layers.iter().flat_map(|&(form, times)| std::iter::repeat_n(form, times)) {
            let next = form.replace('$', &literal).replace('?', &text);
            if next.len() > 130_000 {
                break;
            }
            text = next;
        }
        run(&format!("{text} <> ''"), "a".repeat(100));
    }

    #[test]
    fn fuzz_predicates_of_any_words(words in vec(one_of(FORMS), 0..12), cut in 0..40usize, odd in "\\PC{0,4}") {
        let text = words.join(" ").replace('$', "'a'").replace('?', "i");
        run(&format!("{}{odd}", text.get(cut..).unwrap_or(&text)), odd);
    }

    #[test]
    fn fuzz_predicates_that_cast_text(pieces in vec(one_of(PIECES), 0..16), to in one_of(TYPES)) {
        let value = pieces.concat();
        run(&format!("TRY_CAST(s AS {to}) IS NULL OR s LIKE '{value}' ESCAPE '\\'"), value);
    }
}

#[test]
fn a_replacement_allocates_nothing_for_each_match() {
    let nested = "regexp_replace(".repeat(14) + "s" + &", '', 'a', 'g')".repeat(14);
    run(&format!("{nested} <> ''"), "a".repeat(100));
}

#[test]
fn text_that_the_parser_would_backtrack_or_recurse_on_is_refused() {
    let nested_columns = "SELECT 1 FROM JSON_TABLE('a', 'b' COLUMNS(";
    for text in [
        "(a,b)->".repeat(45),
        format!("i IN ({nested_columns}{}", "NESTED 'a' COLUMNS(".repeat(1300)),
        format!("i IN (DELETE FROM t USING {}", "a JOIN ".repeat(2000)),
        format!("{}i", "s.ceil(INTERVAL ".repeat(24)),
        format!("i::INT{}", "[]".repeat(2040)),
    ] {
        assert!(Syntax::parse(&text).is_err(), "{text:.80}");
    }
    Syntax::parse("(values > 1) AND i IN (value, 2) AND abs(update) // 1_000 = 1").unwrap();
}

/// Each look-up of a name in another case makes a copy of it.
#[test]
fn a_long_name_is_looked_up_once_however_often_it_is_repeated() {
    let name = "n".repeat(30_000);
    let types = Columns::new(&[(&name, DataType::Int64), ("i", DataType::Int64)]);
    let text = format!("{} IN ({}i)", name.to_uppercase(), "i, ".repeat(1000));
    let syntax = Syntax::parse(&text).unwrap();
    USAGE.set(Usage::default());
    assert_eq!(Predicate::bind(&syntax, &types).unwrap().operands(), [0, 1]);
    let allocated = USAGE.get().allocated;
    assert!(allocated < 300 * name.len(), "it allocated {allocated} bytes");
}

fn run(text: &str, value: String) {
    let columns: [ArrayRef; 2] = [
        Arc::new(StringArray::from(vec![value; ROWS])),
        Arc::new(Int64Array::from_iter_values(0..ROWS as i64)),
    ];
    USAGE.set(Usage::default());
    let types = Columns::new(&[("s", DataType::Utf8), ("i", DataType::Int64)]);
    if let Ok(predicate) = Syntax::parse(text).and_then(|it| Predicate::bind(&it, &types)) {
        let operands = Vec::from_iter(predicate.operands().iter().map(|&at| columns[at].clone()));
        predicate.evaluate(&operands, ROWS, 1 << 20, &AtomicBool::new(false)).ok();
        let bounds = operands.iter().map(|it| Bounds::exactly(it.slice(0, 1)));
        predicate.may_hold(&Vec::from_iter(bounds));
    }
    let Usage { peak, allocated, .. } = USAGE.get();
    assert!(peak < PEAK_BYTES_MAX, "it held {peak} bytes");
    assert!(allocated < ALLOCATED_BYTES_MAX, "it allocated {allocated} bytes");
}

#[derive(Clone, Copy, Default)]
struct Usage {
    held: usize,
    peak: usize,
    allocated: usize,
}

thread_local! {
    static USAGE: Cell<Usage> = const { Cell::new(Usage { held: 0, peak: 0, allocated: 0 }) };
}

struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

// SAFETY: every call is passed on to the system's allocator unchanged.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let Usage { held, peak, allocated } = USAGE.get();
        let (held, allocated) = (held + layout.size(), allocated + layout.size());
        USAGE.set(Usage { held, peak: peak.max(held), allocated });
        // SAFETY: the caller keeps the contract of `alloc`.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        let usage = USAGE.get();
        USAGE.set(Usage { held: usage.held.saturating_sub(layout.size()), ..usage });
        // SAFETY: the caller keeps the contract of `dealloc`.
        unsafe { System.dealloc(pointer, layout) }
    }
}
