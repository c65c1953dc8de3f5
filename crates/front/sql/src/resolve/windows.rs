//! Resolves `OVER`, its frames, and the functions that only a window has.

use arrow_schema::DataType;
use lazyjoin_model::{Frame, FrameEdge, WindowFunction};
use sqlparser::ast::{
    Expr, Function, Ident, NamedWindowDefinition, NamedWindowExpr, UnaryOperator, Value,
    WindowFrame, WindowFrameBound, WindowFrameUnits, WindowSpec, WindowType,
};

use super::expression::bare;
use super::functions::{Arguments, direction};
use super::scope::Scope;
use super::select::whole_number;
use super::term::{Term, common_type};
use super::{Resolver, invalid};
use crate::template::{Kind, Template, Windowing, hole};
use crate::{Result, SqlError, joined, quote, unsupported};

/// What follows an `OVER`.
#[derive(Clone)]
pub struct Over {
    within: Vec<Term>,
    order: Vec<(Term, String)>,
    frame: Frame,
    /// As in `WindowCall::bounds`.
    bounds: Vec<Term>,
}

impl Resolver<'_> {
    pub(super) fn window(
        &mut self,
        call: &Function,
        window: &WindowType,
        given: &Arguments,
        scope: &Scope,
    ) -> Result<Term> {
        use WindowFunction::*;
        let (mut over, name) = (self.over(window, scope)?, given.name);
        let goes_by_rows =
            [over.frame.start, over.frame.end].iter().any(|it| matches!(it, FrameEdge::Rows(_)));
        let is_picking = matches!(name, "first" | "last" | "any_value" | "arbitrary");
        let is_aggregate = lazyjoin_rows::is_aggregate(name) && !is_picking;
        let is_rank = name.contains("rank") || name == "cume_dist";
        if over.order.is_empty() && !scope.is_grouped && !is_rank && (goes_by_rows || !is_aggregate)
        {
            over.order = scope.order.keys_for(&format!("{name}()"))?;
            // With no ORDER BY, all rows are peers.
            if !goes_by_rows && !over.order.is_empty() {
                over.frame = Frame::WHOLE;
            }
        }
        if !given.order.is_empty() || (is_aggregate && given.skips_nulls.is_some()) {
            return Err(unsupported(call));
        }
        if is_aggregate {
            // The first row of each value then stands for the others.
            let is_prefix = over.frame.start == FrameEdge::Unbounded && !goes_by_rows;
            if given.is_distinct && !is_prefix {
                return Err(SqlError::Unsupported(format!(
                    "DISTINCT in the frame of {}",
                    quote(call)
                )));
            }
            return self.aggregate(call, given, Some(&over), scope);
        }

        let trees = given.trees().filter(|_| !given.is_distinct && call.filter.is_none());
        let skips_nulls = given.skips_nulls == Some(true);
        let number = |tree| {
            signed_number(tree).ok_or_else(|| {
                SqlError::Unsupported(format!("{} in place of a number in `{name}`", quote(tree)))
            })
        };
        let positive = |tree| match number(tree)? {
            ..1 => invalid(format!("the number in {} must be at least 1", quote(call))),
            number => Ok(number),
        };
        let nth = |row| Nth { row, skips_nulls: skips_nulls || name == "any_value" };
        let (function, value) = match (name, &trees.ok_or_else(|| unsupported(call))?[..]) {
            ("row_number", []) => (RowNumber, None),
            ("rank", []) => (Rank, None),
            ("dense_rank" | "rank_dense", []) => (DenseRank, None),
            ("percent_rank", []) => (PercentRank, None),
            ("cume_dist", []) => (CumeDist, None),
            ("ntile", &[tiles]) => (Ntile(positive(tiles)? as u64), None),
            ("first_value" | "first" | "arbitrary" | "any_value", &[it]) => (nth(1), Some(it)),
            ("last_value" | "last", &[it]) => (nth(-1), Some(it)),
            ("nth_value", &[it, row]) => (nth(positive(row)?), Some(it)),
            ("lag" | "lead", &[value, ref rest @ ..]) if rest.len() <= 2 => {
                let rows = rest.first().map_or(Ok(1), |it| number(it))?;
                let rows = if name == "lag" { -rows } else { rows };
                let value = self.window_operand(value, scope)?;
                let default = rest.get(1).map(|it| self.window_operand(it, scope)).transpose()?;
                let shifted = self.shifted(value, (rows, skips_nulls), default, over);
                return shifted.ok_or_else(|| unsupported(call));
            }
            _ => return Err(unsupported(call)),
        };
        Ok(match value {
            None if skips_nulls => return Err(unsupported(call)),
            None => self.ranking(function, over.within, over.order),
            Some(value) => {
                let value = self.window_operand(value, scope)?;
                self.fetched(function, value, &over)
            }
        })
    }

    /// A function that no frame affects, and that has no argument.
    pub(super) fn ranking(
        &mut self,
        function: WindowFunction,
        within: Vec<Term>,
        order: Vec<(Term, String)>,
    ) -> Term {
        let is_share = matches!(function, WindowFunction::PercentRank | WindowFunction::CumeDist);
        let data_type = if is_share { DataType::Float64 } else { DataType::Int64 };
        let over = Over { within, order, frame: Frame::WHOLE, bounds: Vec::new() };
        self.windowed(Windowing::of(function), data_type, &[], &over)
    }

    /// `operands` are the arguments, and then any filter.
    pub(super) fn windowed(
        &mut self,
        windowing: Windowing,
        data_type: DataType,
        operands: &[Term],
        Over { within, order, frame, bounds }: &Over,
    ) -> Term {
        let kind = Kind::Window(Windowing { frame: *frame, ..windowing });
        let operands = Vec::from_iter(operands.iter().chain(bounds));
        let mut term = self.call(Template::new("", data_type).of_kind(kind), &operands);
        term.sql += " OVER (";
        if !within.is_empty() {
            term.sql += &format!("PARTITION BY {}", joined(within.iter().map(|it| &it.sql), ", "));
        }
        if !order.is_empty() {
            let keys = order.iter().map(|(term, direction)| format!("{} {direction}", term.sql));
            term.sql += &format!(" ORDER BY {}", joined(keys, ", "));
        }
        term.sql += ")";
        self.window_calls.push((term.sql.clone(), false));
        let mut keys = within.iter().chain(order.iter().map(|it| &it.0));
        term.has_aggregate |= keys.any(|it| it.has_aggregate);
        Term { has_window: true, ..term.into_operand() }
    }

    /// The value in another row.
    fn fetched(&mut self, function: WindowFunction, value: Term, over: &Over) -> Term {
        let (data_type, longest_char) = (value.data_type(), value.longest_char);
        Term { longest_char, ..self.windowed(Windowing::of(function), data_type, &[value], over) }
    }

    /// `lag` or `lead`. Returns `None` if the default cannot be cast to the value's type.
    fn shifted(
        &mut self,
        value: Term,
        (rows, skips_nulls): (i64, bool),
        default: Option<Term>,
        over: Over,
    ) -> Option<Term> {
        let over = Over { frame: Frame::WHOLE, bounds: Vec::new(), ..over };
        let (function, data_type) =
            (WindowFunction::Shift { rows, skips_nulls }, value.data_type());
        let shifted = self.fetched(function.clone(), value, &over);
        let Some(default) = default.filter(|it| rows != 0 && !it.data_type().is_null()) else {
            return Some(shifted);
        };
        let default = Template::cast(&data_type).and(self.cast(&default, &data_type))?;
        if skips_nulls {
            return Some(
                self.call(Template::new("coalesce($0, $1)", data_type), &[&shifted, &default]),
            );
        }
        let always = self.call(Template::test("true"), &[]);
        let has_row = self.fetched(function, always, &over);
        let choice = Template::new("CASE WHEN $0 THEN $1 ELSE $2 END", data_type);
        Some(self.call(choice, &[&has_row, &shifted, &default]))
    }

    fn window_operand(&mut self, tree: &Expr, scope: &Scope) -> Result<Term> {
        self.value(tree, scope)?.allowed_in("a window function", true)
    }

    fn over(&mut self, window: &WindowType, scope: &Scope) -> Result<Over> {
        let WindowSpec { partition_by, order_by, window_frame, window_name: _ } = match window {
            WindowType::WindowSpec(spec) => completed(spec, scope.windows)?,
            WindowType::NamedWindow(name) => named(name, scope.windows)?,
        };
        let mut operand = |tree| self.value(tree, scope)?.allowed_in("OVER", true);
        let within = partition_by.iter().map(&mut operand).collect::<Result<_>>()?;
        let order = order_by.iter().map(|it| Ok((operand(&it.expr)?, direction(&it.options)?)));
        let order: Vec<_> = order.collect::<Result<_>>()?;

        let WindowFrame { units, start_bound, end_bound } = window_frame.unwrap_or_default();
        let ends = [start_bound, end_bound.unwrap_or(WindowFrameBound::CurrentRow)];
        let [start, end] = ends.each_ref().map(|it| match it {
            WindowFrameBound::Preceding(distance) => {
                (if distance.is_some() { -1 } else { -2 }, distance)
            }
            WindowFrameBound::CurrentRow => (0, &None),
            WindowFrameBound::Following(distance) => {
                (if distance.is_some() { 1 } else { 2 }, distance)
            }
        });
        let written = quote(format!("{units} BETWEEN {} AND {}", ends[0], ends[1]));
        if start.0 > end.0.min(1) || end.0 == -2 {
            return invalid(format!("the frame {written} ends before it starts"));
        }
        let (mut bounds, refusal) =
            (Vec::new(), || SqlError::Unsupported(format!("the frame {written}")));
        let mut edge = |(sign, distance): (i64, &Option<Box<Expr>>)| {
            let steps = || distance.as_deref().map_or(Some(0), signed_number).filter(|&it| it >= 0);
            Ok(match (units, distance) {
                _ if sign.abs() == 2 => FrameEdge::Unbounded,
                (WindowFrameUnits::Rows, _) => FrameEdge::Rows(sign * steps().ok_or_else(refusal)?),
                (WindowFrameUnits::Range, Some(distance)) => {
                    let ([key], [(_, direction)]) = (&order_by[..], &order[..]) else {
                        return invalid(format!("the frame {written} needs one key in ORDER BY"));
                    };
                    let is_greater = (sign > 0) == direction.starts_with("ASC");
                    bounds.extend(
                        self.range(&key.expr, is_greater, distance, scope)?.ok_or_else(refusal)?,
                    );
                    FrameEdge::Range
                }
                _ => FrameEdge::Groups(sign * steps().ok_or_else(refusal)?),
            })
        };
        let frame = Frame { start: edge(start)?, end: edge(end)? };
        Ok(Over { within, order, frame, bounds })
    }

    /// The key, and its value at that distance, as values that are stored alike. Returns `None` unless the key is a
    /// number or a point in time, and the distance a literal that is not negative.
    fn range(
        &mut self,
        key: &Expr,
        is_greater: bool,
        distance: &Expr,
        scope: &Scope,
    ) -> Result<Option<[Term; 2]>> {
        let is_literal = match bare(distance) {
            Expr::Value(it) => matches!(it.value, Value::Number(..)),
            Expr::Interval(it) => {
                let text = it.value.to_string().to_lowercase();
                matches!(bare(&it.value), Expr::Value(_))
                    && !["-", "ago", "null"].iter().any(|it| text.contains(it))
            }
            _ => false,
        };
        let own = self.value(key, scope)?;
        let data_type = own.data_type();
        let is_dated = matches!(data_type, DataType::Date32 | DataType::Timestamp(..));
        if !is_literal || !(data_type.is_numeric() || is_dated) {
            return Ok(None);
        }
        // No template of the user's has brackets around it, so none of these can be taken for a group.
        let (sign, steps) = (if is_greater { '+' } else { '-' }, self.value(distance, scope)?);
        let bound =
            self.typed_call(format!("({} {sign} {})", hole(0), steps.text), Kind::Strict, &[&own]);
        let bound = bound.checked(format!("{key} {sign} {distance}"))?;
        let cast = common_type(&[&own, &bound]).and_then(|it| Template::cast(&it));
        let cast = cast.map(|it| Template { text: format!("({})", it.text), ..it });
        Ok(cast.map(|cast| [own, bound].map(|it| self.call(cast.clone(), &[&it]))))
    }
}

/// A definition may build on an earlier one.
fn named(name: &Ident, windows: &[NamedWindowDefinition]) -> Result<WindowSpec> {
    let is_it = |it: &NamedWindowDefinition| it.0.value.eq_ignore_ascii_case(&name.value);
    let Some(at) = windows.iter().position(is_it) else {
        return invalid(format!("there is no window {}", quote(name)));
    };
    if windows[at + 1..].iter().any(is_it) {
        return invalid(format!("the window {} is defined twice", quote(name)));
    }
    match &windows[at].1 {
        NamedWindowExpr::WindowSpec(spec) => completed(spec, &windows[..at]),
        other => Err(unsupported(format!("WINDOW {name} AS {other}"))),
    }
}

/// The window with what it takes over from the one that it names.
fn completed(spec: &WindowSpec, windows: &[NamedWindowDefinition]) -> Result<WindowSpec> {
    let Some(name) = &spec.window_name else { return Ok(spec.clone()) };
    let mut all = named(name, windows)?;
    let overrides = |own: usize, base: usize| own > 0 && base > 0;
    if all.window_frame.is_some()
        || overrides(spec.partition_by.len(), all.partition_by.len())
        || overrides(spec.order_by.len(), all.order_by.len())
    {
        return invalid(format!(
            "{} can only add clauses, and only to a window with no frame",
            quote(format!("OVER ({spec})"))
        ));
    }
    all.partition_by.extend_from_slice(&spec.partition_by);
    all.order_by.extend_from_slice(&spec.order_by);
    Ok(WindowSpec { window_frame: spec.window_frame.clone(), ..all })
}

fn signed_number(tree: &Expr) -> Option<i64> {
    match bare(tree) {
        Expr::UnaryOp { op: UnaryOperator::Minus, expr } => Some(-(whole_number(expr)? as i64)),
        _ => Some(whole_number(tree)? as i64),
    }
}
