//! Which columns a result has, in what order and under what names.

use lazyjoin_model::{JoinSpec, Side, Sides};

use crate::ShapeError;
use crate::schema::Field;

pub struct Output<'a> {
    pub name: String,
    pub role: Role<'a>,
}

#[derive(Clone, Copy)]
pub enum Role<'a> {
    /// A position among the keys.
    Key(usize),
    Payload(Side, &'a Field),
}

/// A key keeps its left name. Another column takes its side's suffix if the other side, or a key,
/// has its name. That does not depend on what is selected.
pub fn outputs<'a>(
    tables: &'a Sides<Vec<Field>>,
    spec: &JoinSpec,
) -> Result<Vec<Output<'a>>, ShapeError> {
    let payload = Sides::from_fn(|side| {
        let is_key = |field: &Field| spec.on.iter().any(|pair| pair[side] == field.name());
        let is_shown = side == Side::Left || spec.how.emits_pairs();
        Vec::from_iter(tables[side].iter().filter(|field| is_shown && !is_key(field)))
    });
    let keys = spec.on.iter().map(|pair| pair.left.as_str());
    let key = |(at, name): (usize, &str)| Output { name: name.into(), role: Role::Key(at) };
    let mut all: Vec<_> = keys.clone().enumerate().map(key).collect();
    for side in Side::BOTH {
        let others = keys.clone().chain(payload[side.other()].iter().map(|field| field.name()));
        for &field in &payload[side] {
            let clashes = others.clone().any(|other| other == field.name());
            let name = [field.name(), if clashes { &spec.suffixes[side] } else { "" }].concat();
            all.push(Output { name, role: Role::Payload(side, field) });
        }
    }

    let named = |name: &str| Vec::from_iter(all.iter().filter(|it| it.name == name));
    let is_wanted = |name: &String| spec.select.is_empty() || spec.select.contains(name);
    let repeats = all.iter().enumerate().filter(|&(at, output)| {
        is_wanted(&output.name) && all[..at].iter().any(|earlier| earlier.name == output.name)
    });
    let columns: Vec<_> = repeats.map(|(_, output)| output.name.clone()).collect();
    if !columns.is_empty() {
        return Err(ShapeError::Clash { columns });
    }
    if spec.select.is_empty() {
        return Ok(all);
    }
    let select = |(at, name): (usize, &String)| match named(name)[..] {
        _ if spec.select[..at].contains(name) => {
            Err(ShapeError::SelectedTwice { column: name.clone() })
        }
        [output] => Ok(Output { name: name.clone(), role: output.role }),
        _ => Err(ShapeError::NotInResult {
            column: name.clone(),
            existing: all.iter().map(|output| output.name.clone()).collect(),
        }),
    };
    spec.select.iter().enumerate().map(select).collect()
}
