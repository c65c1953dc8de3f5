//! Values that must have the same bits on every machine and in every build, or equal keys on two workers
//! would miss each other. To change one takes a new protocol version: see docs/development/formats.md.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use arrow_array::cast::AsArray;
use arrow_array::types::Float64Type;
use arrow_array::{ArrayRef, Float64Array, StringArray};
use arrow_schema::DataType;
use lazyjoin_predicate::{Columns, Expression, Fold};

const NAN_BITS: u64 = 0x7ff8 << 48;

#[test]
fn functions_of_doubles_keep_their_bits() {
    let x = Arc::new(Float64Array::from_iter_values((-9999..9999).map(|it| f64::from(it) / 499.0)));
    let digests = [
        ("exp(x)", 0xcb5e1c024935c01a),
        ("ln(x)", 0xb382803efe679340),
        ("log2(x)", 0x8d360341de4c7bc9),
        ("log10(x)", 0xd0101d390c0bb63d),
        ("log(3, x)", 0x0a4d9586d2b9e544),
        ("pow(abs(x), x)", 0x31d12398372bab1d),
        ("sin(x)", 0x2d273bff3af63600),
        ("cos(x * 1e9)", 0x0e3222f8217ad75a),
        ("tan(x)", 0x0a8e94151a9eb318),
        ("asin(x / 19)", 0xfa734320eed2ed13),
        ("acos(x / 19)", 0x57acf785613574dd),
        ("atan(x)", 0x1d3476a67d470d46),
        ("atan2(x, 3 - x)", 0x4f60badae8602c10),
        ("round(x / 1e20, 25)", 0x7f9dc8a376655255),
        ("(x / 1e20)::DECIMAL(38, 30)::DOUBLE", 0xb9620586394a1a79),
    ];
    assert_digests(&digests, x, |values| doubles(&values).map(f64::to_bits).collect());
}

#[test]
fn functions_of_text_keep_their_version_of_unicode() {
    let x = Arc::new(StringArray::from_iter_values(('\0'..'\u{20000}').map(|it| format!("{it}a"))));
    let digests = [
        ("upper(x)", 0xbb4f5b5153aba832),
        ("lower(x)", 0x5e80a38aaae22811),
        ("trim(x)", 0xcfbf0c2a387d96f2),
        ("reverse('a' || x)", 0xdd7833f996f60199),
        (r"regexp_extract(x, '\pL')", 0x467e8734af47a810),
    ];
    let letters = |it: ArrayRef| {
        it.as_string::<i32>().iter().flatten().flat_map(str::chars).map(u64::from).collect()
    };
    assert_digests(&digests, x, letters);
}

/// People count digits with `floor(log10(x))`, which one wrong bit would put off by one.
#[test]
fn whole_powers_and_their_logarithms_are_exact() {
    let exponents = Vec::from_iter((0..=22).map(f64::from));
    let x: ArrayRef = Arc::new(Float64Array::from(exponents.clone()));
    for text in [
        "log10(('1e' || x::INT)::DOUBLE)",
        "log10(pow(10, x))",
        "-log10(pow(10, -x))",
        "log2(pow(2, x))",
    ] {
        let found = evaluate(text, &x).into_iter().flat_map(|it| doubles(&it));
        assert_eq!(Vec::from_iter(found), exponents, "{text}");
    }
}

#[test]
fn a_whole_power_of_ten_equals_its_literal() {
    let x: ArrayRef = Arc::new(Float64Array::from_iter_values((-400..=400).map(f64::from)));
    let found = evaluate("pow(10, x)", &x).into_iter().flat_map(|it| doubles(&it));
    let literals = (-400..=400).map(|it| format!("1e{it}").parse::<f64>().unwrap());
    assert_eq!(Vec::from_iter(found), Vec::from_iter(literals));
}

/// The NaN that x86 makes of these has its sign set, and that of Arm does not.
#[test]
fn every_aggregate_gives_the_same_nan() {
    let infinities: ArrayRef = Arc::new(Float64Array::from(vec![f64::INFINITY, f64::NEG_INFINITY]));
    for function in ["sum", "avg", "var_pop", "stddev"] {
        let fold = Fold::new(function, &[DataType::Float64]).unwrap();
        let mut folding = fold.start().unwrap();
        folding.update(std::slice::from_ref(&infinities), None, &[0, 0], 1).unwrap();
        let bits = doubles(&folding.into_values().unwrap()).map(f64::to_bits);
        assert_eq!(Vec::from_iter(bits), [NAN_BITS], "{function}");
    }
}

fn assert_digests(digests: &[(&str, u64)], x: ArrayRef, words: fn(ArrayRef) -> Vec<u64>) {
    let mix =
        |digest: u64, word: u64| (digest ^ word).wrapping_mul(0x100_0000_01b3).rotate_left(23);
    let digest = |text| evaluate(text, &x).into_iter().flat_map(words).fold(0, mix);
    assert_eq!(Vec::from_iter(digests.iter().map(|&(text, _)| (text, digest(text)))), digests);
}

fn evaluate(text: &str, x: &ArrayRef) -> Vec<ArrayRef> {
    let columns = Columns::new(&[("x", x.data_type().clone())]);
    let (expression, mut pieces) = (Expression::bind(text, &columns).unwrap(), Vec::new());
    let (operands, cancelled) = ([x.clone()], AtomicBool::new(false));
    expression.evaluate(&operands, x.len(), 1 << 26, &cancelled, |it| pieces.push(it)).unwrap();
    pieces
}

fn doubles(values: &ArrayRef) -> std::vec::IntoIter<f64> {
    values.as_primitive::<Float64Type>().values().to_vec().into_iter()
}
