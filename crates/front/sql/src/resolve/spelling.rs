//! Refuses an expression whose value would depend on whether it is spelled as a group is.
//!
//! With `ROLLUP (seen::DATE, seen)`, an expression that is the first group has the day in a day's subtotal, and any
//! other is computed from a `seen` that is null. DuckDB decides that by its parser's tree, in which `date(seen)` is
//! that group, and `seen::TEXT` is not `seen::VARCHAR`.

use sqlparser::ast::Expr;

use super::Resolver;
use super::groups::Groups;
use super::term::Term;
use crate::{Result, SqlError, quote};

/// An expression that may be computed from the rows of grouping sets.
pub struct Mention {
    term: Term,
    /// Of its root, where two spellings get one template.
    spelling: String,
    written: String,
}

impl Mention {
    /// `operator` is the root's text, with holes for its operands.
    pub fn new(term: &Term, tree: &Expr, operator: &str) -> Mention {
        let spelling = match tree {
            Expr::Cast { data_type, .. } => data_type.to_string().to_lowercase(),
            Expr::Function(_) => operator.to_lowercase(),
            _ => operator.into(),
        };
        Mention { term: term.clone(), spelling, written: quote(tree) }
    }
}

impl Resolver<'_> {
    /// The query's own mentions begin at `first`.
    pub(super) fn check_spellings(&self, groups: &Groups, first: usize) -> Result<()> {
        let mentions = &self.mentions[first..];
        for group in groups.computable_from_others() {
            let meaning = group.meaning();
            let is_in_doubt = |it: &&Mention| match group.sql.contains(&it.term.sql) {
                true => mentions
                    .iter()
                    .any(|other| other.term.sql == it.term.sql && other.spelling != it.spelling),
                false => {
                    it.term.operands == group.operands
                        && !it.term.sql.contains(&group.sql)
                        && it.term.meaning() == meaning
                }
            };
            if let Some(Mention { written, .. }) = mentions.iter().find(is_in_doubt) {
                return Err(SqlError::Unsupported(format!(
                    "{written} beside another spelling of it, which grouping sets may compute apart,"
                )));
            }
        }
        Ok(())
    }
}
