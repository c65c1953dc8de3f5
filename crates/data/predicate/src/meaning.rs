//! What an expression means, apart from how it is spelled.

use crate::bind::bind;
use crate::syntax::{Op, Term};
use crate::{Columns, Result, Syntax, cast};

impl Syntax {
    /// A text that is the same for any two expressions that a parser could take for one. Some others share it too,
    /// so it is a reason to doubt that two differ, and no proof that they are equal.
    pub fn meaning(&self, columns: &Columns) -> Result<String> {
        meaning(&self.0, columns)
    }
}

fn meaning(term: &Term, columns: &Columns) -> Result<String> {
    let own = bind(term, columns)?.root;
    if let Some(value) = own.constant() {
        let text = cast::cast(value, &arrow_schema::DataType::Utf8, true)?;
        // The parts of a date have any case, and a plural.
        return Ok(format!("{text:?}").to_lowercase().replace("s\"", "\""));
    }
    let (op, operands) = match term {
        Term::Call(op, operands) => (op, &**operands),
        other => return Ok(format!("{other:?}").to_lowercase()),
    };
    let name = match (op, operands) {
        (Op::Not, [Term::Call(Op::Not, inner)]) => return meaning(&inner[0], columns),
        (Op::Coalesce | Op::Cast { .. }, [only])
            if bind(only, columns)?.root.declared == own.declared =>
        {
            return meaning(only, columns);
        }
        (Op::Named(name, _), _) => name.to_string(),
        (other, _) => format!("{other:?}"),
    };
    let mut parts = operands.iter().map(|it| meaning(it, columns)).collect::<Result<Vec<_>>>()?;
    if matches!(op, Op::And | Op::Or) {
        parts.sort();
    }
    Ok(format!("{name}({})", parts.join(", ")))
}
