//! Which relations a statement reads more than once. The resolved text has a copy for each reader.

use std::collections::{HashMap, HashSet};

use sqlparser::tokenizer::Span;

use crate::template::{Kind, Template};

#[derive(Default)]
pub struct Repeats {
    /// The places in the statement that read each `WITH`, by the place that defines it.
    mentions: HashMap<Span, HashSet<Span>>,
    /// The `WITH` of each copy, by the copy's first column.
    copies: HashMap<String, Span>,
    subqueries: HashSet<usize>,
}

impl Repeats {
    /// If this is the first column of a `WITH` that is read in several places, where that is defined.
    pub fn with_of(&self, column: &str) -> Option<Span> {
        self.copies.get(column).copied().filter(|with| self.mentions[with].len() > 1)
    }

    pub fn has_subquery(&self, number: usize) -> bool {
        self.subqueries.contains(&number)
    }

    pub(super) fn add_copy(&mut self, with: Span, place: Span, first_column: &str) {
        self.mentions.entry(with).or_default().insert(place);
        self.copies.insert(first_column.to_owned(), with);
    }

    /// Finds the subqueries that an alias or a position has copied.
    pub(super) fn add_subqueries(&mut self, sql: &str, templates: &HashMap<String, Template>) {
        self.subqueries.extend(templates.iter().filter_map(|(name, it)| match it.kind {
            Kind::Subquery { number, .. } => sql.matches(name).nth(1).map(|_| number),
            _ => None,
        }));
    }
}
