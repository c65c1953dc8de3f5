//! The order in which DuckDB passes on the rows of a subquery.
//!
//! Rows have no order here. So a subquery in `FROM` also yields the keys of its `ORDER BY`, and whatever relies on
//! their order sorts by those. Keys that nothing reads are never computed.

use super::term::Term;
use crate::{Result, SqlError};

/// Each with its direction.
pub type Keys = Vec<(Term, String)>;

#[derive(Clone, Default)]
pub enum Order {
    #[default]
    None,
    /// That of a series or of `VALUES`. Statements that join those rarely mean it.
    Generated,
    /// That of an `ORDER BY`. It has no keys if they are out of reach, as behind a `UNION ALL`.
    Sorted(Keys),
}

impl Order {
    /// The keys by which a `part` that relies on it must sort. It is refused if they are not known.
    pub fn keys_for(&self, part: &str) -> Result<Keys> {
        match self {
            Order::None => Ok(Vec::new()),
            Order::Sorted(keys) if !keys.is_empty() => Ok(keys.clone()),
            _ => Err(SqlError::Unsupported(format!(
                "`{part}` that takes its order from a subquery, and has no ORDER BY of its own,"
            ))),
        }
    }

    pub fn keys(&self) -> &[(Term, String)] {
        if let Order::Sorted(keys) = self { keys } else { &[] }
    }

    pub fn without_keys(&self) -> Order {
        if let Order::Sorted(_) = self { Order::Sorted(Vec::new()) } else { self.clone() }
    }

    /// What a join leaves of it, for the side that it reads row by row.
    pub fn joined(self) -> Order {
        if let Order::Sorted(_) = self { self } else { Order::None }
    }

    /// That of a cross join, in which each of these rows meets the `other`s in turn.
    pub fn crossed(self, other: Order) -> Order {
        match (self.joined(), other.joined()) {
            (Order::None, only) | (only, Order::None) => only,
            (first, second) if first.keys().is_empty() || second.keys().is_empty() => {
                Order::Sorted(Vec::new())
            }
            (first, second) => Order::Sorted([first.keys(), second.keys()].concat()),
        }
    }

    /// That of a set operation of these rows and the `other`s.
    pub fn united(self, other: &Order) -> Order {
        match (self, other) {
            (Order::Sorted(_), _) | (_, Order::Sorted(_)) => Order::Sorted(Vec::new()),
            (Order::None, Order::None) => Order::None,
            _ => Order::Generated,
        }
    }
}
