//! Takes a join's condition apart, so that the join can test each part where that is cheapest.

use crate::bind::Bound;
use crate::expr::{Expr, Node};
use crate::syntax::{Comparison, Op};
use crate::{Expression, Predicate, types};

/// `lesser < greater`, or `lesser <= greater`. The two have been cast to one type.
pub struct Inequality {
    pub lesser: Expression,
    pub greater: Expression,
    pub may_equal: bool,
}

impl Predicate {
    /// It is true exactly where all of these are. They are in the order of its text.
    pub fn conjuncts(&self) -> Vec<Predicate> {
        let (mut unseen, mut found) = (vec![&self.0.root], Vec::new());
        while let Some(expr) = unseen.pop() {
            match &expr.node {
                Node::Call(Op::And, operands) => unseen.extend(operands.iter().rev()),
                _ => found.push(Predicate(Bound { is_filter: true, ..self.0.part(expr) })),
            }
        }
        found
    }

    pub fn as_inequality(&self) -> Option<Inequality> {
        let Node::Call(Op::Compare(comparison), operands) = &self.0.root.node else { return None };
        let [lesser, greater] = [0, 1].map(|at| Expression(self.0.part(&operands[at])));
        let may_equal = *comparison == Comparison::LessOrEqual;
        // The arrays of intervals are not in the order of their lengths.
        (*comparison != Comparison::Equal && operands[0].data_type != types::INTERVAL)
            .then_some(Inequality { lesser, greater, may_equal })
    }
}

impl Bound {
    /// One of its subtrees, with only the operands that this reads.
    fn part(&self, expr: &Expr) -> Bound {
        let (mut root, mut read) = (expr.clone(), Vec::new());
        renumber(&mut root, &mut read);
        let operands = read.iter().map(|&it| self.operands[it]).collect();
        let field_paths = read.iter().map(|&it| self.field_paths[it].clone()).collect();
        let names = read.iter().map(|&it| self.names[it].clone()).collect();
        Bound { root, operands, field_paths, names, is_filter: false, ..*self }
    }
}

fn renumber(expr: &mut Expr, read: &mut Vec<usize>) {
    match &mut expr.node {
        Node::Column(operand) => {
            *operand = read.iter().position(|it| it == operand).unwrap_or_else(|| {
                read.push(*operand);
                read.len() - 1
            });
        }
        Node::Literal(_) => {}
        Node::Call(_, operands) => operands.iter_mut().for_each(|it| renumber(it, read)),
        Node::InList(value, _) => renumber(value, read),
    }
}
