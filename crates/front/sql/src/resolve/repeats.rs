//! Which relations a statement reads more than once. The resolved text has a copy for each reader.

use std::collections::{HashMap, HashSet};

use sqlparser::tokenizer::Span;

use crate::template::{Kind, Template};

#[derive(Default)]
pub struct Repeats {
    /// For each `WITH`, the place in the statement that defines it, and those that read it.
    withs: Vec<(Span, HashSet<Span>)>,
    subqueries: HashSet<usize>,
}

impl Repeats {
    pub fn has_with(&self, number: usize) -> bool {
        self.withs[number].1.len() > 1
    }

    pub fn has_subquery(&self, number: usize) -> bool {
        self.subqueries.contains(&number)
    }

    /// Returns the number of the `WITH`.
    pub(super) fn add_copy(&mut self, with: Span, place: Span) -> usize {
        let number = self.withs.iter().position(|it| it.0 == with).unwrap_or_else(|| {
            self.withs.push((with, HashSet::new()));
            self.withs.len() - 1
        });
        self.withs[number].1.insert(place);
        number
    }

    /// Finds the subqueries that an alias or a position has copied.
    pub(super) fn add_subqueries(&mut self, sql: &str, templates: &HashMap<String, Template>) {
        self.subqueries.extend(templates.iter().filter_map(|(name, it)| match it.kind {
            Kind::Subquery { number, .. } => sql.matches(name).nth(1).map(|_| number),
            _ => None,
        }));
    }
}
