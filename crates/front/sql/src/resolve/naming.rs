//! The names that DuckDB gives to columns which have none, or the same as another.

use std::collections::HashMap;

use sqlparser::ast::{BinaryOperator, CastKind, DataType, Expr, Ident, ObjectName, UnaryOperator};

use super::expression::{bare, path, split};
use crate::joined;
use crate::template::{Template, identifier, literal};

/// Those of DuckDB's keywords that are likely names of columns or functions. It prints them in quotes.
const KEYWORDS: &str = "action comment content data day end first group hour if index key label \
    language last left level location method minute mode month name nullif order owner position \
    quarter replace right role second sequence source start substring text time timestamp trim type \
    user value version week year zone";

/// Makes names distinct, whatever their case, as DuckDB does: `id`, `id_1`, `id_2`.
#[derive(Default)]
pub struct Unique(HashMap<String, usize>);

impl Unique {
    pub fn name(&mut self, wanted: &str) -> String {
        let mut name = wanted.to_owned();
        while self.0.contains_key(&name.to_ascii_lowercase()) {
            let count = self.0.get_mut(&wanted.to_ascii_lowercase()).expect("it was found first");
            *count += 1;
            name = format!("{wanted}_{count}");
        }
        self.0.insert(name.to_ascii_lowercase(), 0);
        name
    }
}

/// The expression as DuckDB prints it.
pub fn printed(tree: &Expr) -> String {
    let tree = bare(tree);
    if let Some(path) = path(tree) {
        return joined(path.iter().map(|it| word(&it.value)), ".");
    }
    match tree {
        Expr::BinaryOp { left, op: BinaryOperator::NotEq, right } => infix(left, "!=", right),
        Expr::Like { negated, expr, pattern, escape_char: None, .. } => {
            infix(expr, if *negated { "!~~" } else { "~~" }, pattern)
        }
        Expr::ILike { negated, expr, pattern, escape_char: None, .. } => {
            infix(expr, if *negated { "!~~*" } else { "~~*" }, pattern)
        }
        Expr::UnaryOp { op: UnaryOperator::Minus, expr } => match **expr {
            Expr::Value(_) => tree.to_string(),
            _ => format!("(-({}))", printed(expr)),
        },
        Expr::In { negated: true, .. } | Expr::Between { negated: true, .. } => {
            format!("(NOT ({}))", with_printed_operands(tree, |text| text.replacen(" NOT", "", 1)))
        }
        Expr::Cast { kind, expr, data_type, .. } => {
            let cast = if *kind == CastKind::TryCast { "TRY_CAST" } else { "CAST" };
            format!("{cast}({} AS {})", printed(expr), type_name(data_type))
        }
        Expr::TypedString(it) => {
            let text = literal(&it.value.clone().into_string().unwrap_or_default());
            format!("CAST({text} AS {})", type_name(&it.data_type))
        }
        Expr::Case { operand, conditions, else_result, .. } => {
            let branches = conditions.iter().map(|branch| {
                let condition = match operand {
                    Some(subject) => infix(subject, "=", &branch.condition),
                    None => printed(&branch.condition),
                };
                format!(" WHEN ({condition}) THEN ({})", printed(&branch.result))
            });
            let otherwise = else_result.as_deref().map_or("NULL".into(), printed);
            format!("CASE {} ELSE {otherwise} END", joined(branches, ""))
        }
        Expr::Extract { field, expr, .. } => format!("date_part('{field}', {})", printed(expr)),
        Expr::Function(call) => {
            let (mut call, name) = (call.clone(), call.name.to_string().to_lowercase());
            let is_coalesce = name == "coalesce" || name == "ifnull";
            let name = if is_coalesce { "COALESCE".into() } else { word(&name) };
            call.name = ObjectName::from(vec![Ident::new(name)]);
            let filter = call.filter.take().map(|it| format!(" FILTER (WHERE {})", printed(&it)));
            let star = |text: String| match &*text {
                "count(*)" | "count()" => "count_star()".into(),
                _ => text,
            };
            with_printed_operands(&Expr::Function(call), star) + &filter.unwrap_or_default()
        }
        Expr::Trim { .. } | Expr::Substring { .. } | Expr::Floor { .. } | Expr::Ceil { .. } => {
            with_printed_operands(tree, |text| {
                let (name, rest) = text.split_once('(').expect("it is a call");
                format!("{}({rest}", word(&name.to_lowercase()))
            })
        }
        Expr::Value(_) | Expr::Interval(_) | Expr::Subquery(_) | Expr::Exists { .. } => {
            with_printed_operands(tree, |text| text)
        }
        _ => with_printed_operands(tree, |text| format!("({text})")),
    }
}

fn with_printed_operands(tree: &Expr, edit: impl FnOnce(String) -> String) -> String {
    let Some((text, operands)) = split(tree) else { return edit(tree.to_string()) };
    let template = Template { text: edit(text), ..Template::test("") };
    template.fill(&Vec::from_iter(operands.iter().map(printed)))
}

fn infix(left: &Expr, operator: &str, right: &Expr) -> String {
    format!("({} {operator} {})", printed(left), printed(right))
}

fn word(name: &str) -> String {
    let is_keyword = KEYWORDS.split(' ').any(|it| it.eq_ignore_ascii_case(name));
    if crate::template::is_word(name) && !is_keyword { name.to_owned() } else { identifier(name) }
}

fn type_name(data_type: &DataType) -> String {
    match data_type {
        DataType::Int(None) => "INTEGER".into(),
        other => other.to_string().replace(',', ", "),
    }
}
