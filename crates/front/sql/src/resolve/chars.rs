//! A set operation of `CHAR`s of several lengths yields plain text, in which each value has the padding of its own
//! branch. A comparison above it must still ignore that padding, as it would in the branch.

use lazyjoin_predicate::{AS_CHAR, char_length, character};

use super::Resolver;
use super::term::Term;
use crate::template::{Kind, Template};

impl Resolver<'_> {
    /// The term as the operand of a comparison.
    fn compared(&mut self, term: &Term) -> Term {
        let Some(length) = term.longest_char else { return term.clone() };
        let padded = Template::new(&format!("{AS_CHAR}($0, {length})"), character(length));
        self.call(padded.of_kind(Kind::Strict), &[term])
    }

    /// Prepares terms that are compared with each other. Against other text, the padding counts as it is.
    pub(super) fn compare<'t>(&mut self, terms: impl IntoIterator<Item = &'t mut Term>) {
        let terms = Vec::from_iter(terms);
        if terms.iter().all(|it| it.is_constant() || it.char_length().is_some()) {
            terms.into_iter().for_each(|it| *it = self.compared(it));
        }
    }
}

impl Term {
    fn char_length(&self) -> Option<usize> {
        self.longest_char.or(char_length(&self.data_type()))
    }
}

/// The greatest length, if each of the terms is a `CHAR` or `NULL`.
pub fn longest_char(terms: &[&Term]) -> Option<usize> {
    let lengths = terms.iter().filter(|it| !it.data_type().is_null()).map(|it| it.char_length());
    lengths.collect::<Option<Vec<_>>>()?.into_iter().max()
}
