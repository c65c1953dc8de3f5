//! Which operators fail on some values. It names those that do not, so that a new one is guarded by default.

use arrow_schema::{DataType, TimeUnit};
use sqlparser::ast::{BinaryOperator, CastKind, Expr, UnaryOperator};

use super::term::Term;

const SAFE_FUNCTIONS: &str = "coalesce ifnull nullif if greatest least xor sign floor ceil ceiling trunc sqrt pow \
    power exp ln log log2 log10 sin cos tan asin acos atan atan2 degrees radians isnan isinf isfinite concat \
    concat_ws lower lcase upper ucase trim ltrim rtrim lpad rpad substring substr left right split_part replace \
    translate reverse length len char_length character_length strlen octet_length strpos instr starts_with prefix \
    ends_with suffix contains ascii hex to_hex md5 sha256 regexp_matches regexp_full_match regexp_extract \
    regexp_replace date_add date_diff datediff date_sub datesub date_trunc datetrunc date_part datepart time_bucket \
    last_day epoch_us strftime try_strptime dayname monthname millennium century decade year quarter month week \
    weekofyear day dayofmonth hour minute second millisecond microsecond dayofweek weekday dow isodow dayofyear doy \
    isoyear yearweek epoch struct_extract";

/// Whether the tree's root fails on some values. The arithmetic of times does not count, since it overflows only
/// after thousands of years.
pub fn can_fail(tree: &Expr, terms: &[Term], result: &DataType) -> bool {
    use BinaryOperator::*;
    let are_times = || terms.iter().all(|it| it.data_type().is_temporal());
    let divides_safely = || terms[1].text.parse::<f64>().is_ok_and(|it| it > 0.0);
    // The least integer has no opposite.
    let has_opposite = !result.is_integer();
    let is_safe = match tree {
        Expr::Cast { kind: CastKind::Cast | CastKind::DoubleColon, .. } => {
            always_casts(&terms[0].data_type(), result)
        }
        Expr::BinaryOp { op, .. } => match op {
            DuckIntegerDivide | Modulo => divides_safely(),
            Multiply | Plus | Minus => are_times() || !result.is_numeric() || result.is_floating(),
            And | Or | Eq | NotEq | Lt | LtEq | Gt | GtEq | Spaceship => true,
            Divide | StringConcat | BitwiseAnd | BitwiseOr | BitwiseXor => true,
            _ => false,
        },
        Expr::UnaryOp { op, .. } => *op != UnaryOperator::Minus || has_opposite,
        Expr::AtTimeZone { .. } => terms[1].is_constant(),
        Expr::Function(call) => match &*call.name.to_string().to_lowercase() {
            "abs" => has_opposite,
            "date" | "epoch_ms" => are_times(),
            "mod" => terms.len() == 2 && divides_safely(),
            "round" => {
                result.is_floating() || terms.get(1).is_none_or(|it| it.text.parse::<u8>().is_ok())
            }
            "timezone" => terms[0].is_constant(),
            name => SAFE_FUNCTIONS.split(' ').any(|it| it == name),
        },
        Expr::IsNull(_) | Expr::IsNotNull(_) | Expr::IsUnknown(_) | Expr::IsNotUnknown(_) => true,
        Expr::IsTrue(_) | Expr::IsNotTrue(_) | Expr::IsFalse(_) | Expr::IsNotFalse(_) => true,
        Expr::IsDistinctFrom(..) | Expr::IsNotDistinctFrom(..) | Expr::Between { .. } => true,
        Expr::In { .. } | Expr::Like { .. } | Expr::ILike { .. } | Expr::Case { .. } => true,
        Expr::Cast { .. } | Expr::Extract { .. } | Expr::Ceil { .. } | Expr::Floor { .. } => true,
        Expr::Position { .. } | Expr::Substring { .. } | Expr::Trim { .. } => true,
        _ => false,
    };
    !is_safe
}

fn always_casts(from: &DataType, to: &DataType) -> bool {
    match to {
        _ if from == to => true,
        // It ends in the year 2262.
        DataType::Timestamp(TimeUnit::Nanosecond, _) => false,
        DataType::Utf8 => true,
        DataType::Int64 => from.is_signed_integer(),
        DataType::Float64 => from.is_numeric(),
        _ => from.is_temporal() || fits_decimal(from, to),
    }
}

/// Whether `to` is a decimal with room for every value of `from`.
fn fits_decimal(from: &DataType, to: &DataType) -> bool {
    let digits = |it: &DataType| match *it {
        DataType::Int8 => Some((3, 0)),
        DataType::Int16 => Some((5, 0)),
        DataType::Int32 => Some((10, 0)),
        DataType::Int64 => Some((19, 0)),
        DataType::Decimal128(all, scale) => Some((i16::from(all) - i16::from(scale), scale)),
        _ => None,
    };
    let fits = digits(from).zip(digits(to)).is_some_and(|(a, b)| a.0 <= b.0 && a.1 <= b.1);
    fits && !to.is_integer()
}
