//! Describes the stages of a query for `--dry-run`.

use lazyjoin_model::{
    Aggregate, AggregateMode, Firsts, JoinRequest, KeyPair, Named, QueryStage, SortKey, Step,
    Window,
};
use serde_json::{Value, json};

use crate::outcome::Report;

pub fn describe(join: &JoinRequest, into: &str) -> Report {
    let last = QueryStage { name: into.to_owned(), ..join.last_stage() };
    let (mut text, mut objects) = (String::new(), Vec::new());
    for (stage, number) in join.query.earlier.iter().chain([&last]).zip(1..) {
        let lines = lines(stage);
        text += &format!("\nstage {number}, into `{}`\n", stage.name);
        text.extend(lines.iter().map(|(verb, rest)| format!("  {verb:<9} {rest}\n")));
        let steps = lines.iter().map(|(step, detail)| json!({ "step": step, "detail": detail }));
        objects.push(json!({ "name": stage.name, "steps": steps.collect::<Value>() }));
    }
    Report { text, json: json!({ "stages": objects }) }
}

pub fn keys(on: &[KeyPair]) -> String {
    list(on, |pair| match pair.left == pair.right {
        true => pair.left.trim().to_owned(),
        false => format!("{}={}", pair.left, pair.right).trim().to_owned(),
    })
}

fn lines(stage: &QueryStage) -> Vec<(&'static str, String)> {
    let (spec, steps, mut lines) = (&stage.spec, &stage.spec.steps, Vec::new());
    let clause = |word, text: &Option<String>| {
        text.as_ref().map_or(String::new(), |it| format!(" {word} {it}"))
    };
    for side in spec.sides() {
        let (name, filter) = (&stage.tables[side], clause("where", &spec.predicates[side]));
        let yielded =
            steps.columns.as_ref().map(|it| columns(&it[side])).filter(|it| !it.is_empty());
        lines.push(("scan", format!("`{name}`{filter}{}", clause("for", &yielded))));
        lines.extend(steps.firsts[side].as_ref().map(firsts));
    }
    let near = steps.nearest.as_ref().map(|it| {
        let (sign, or_equal) =
            (if it.is_below { ">" } else { "<" }, if it.may_equal { "=" } else { "" });
        format!("{} {sign}{or_equal} {}", it.columns.left, it.columns.right)
    });
    let key = |pair: &KeyPair| pair.left.split(" <=> ").next().unwrap_or_default().to_owned();
    lines.extend(match (steps.has_one_table, &spec.on[..]) {
        (false, on) => {
            let (condition, near) =
                (clause("and", &steps.condition), clause("and the nearest", &near));
            Some(("join", format!("{}, on {}{condition}{near}", spec.how, keys(on))))
        }
        (true, []) => steps.keeps_keys_whole.then(|| ("gather", "in one task".into())),
        (true, on) => Some(("shuffle", format!("by {}", list(on, key)))),
    });
    lines.extend(steps.after.iter().map(|step| match step {
        Step::Filter(condition) => ("filter", condition.clone()),
        Step::Project(all) => ("project", columns(all)),
        Step::Aggregate(it) => ("aggregate", aggregate(it)),
        Step::Firsts(it) => firsts(it),
        Step::Window(it) => ("window", window(it)),
        Step::Unnest(it) => ("unnest", format!("{} AS {}", it.expression, it.name)),
        Step::Sets(it) => {
            let columns = list(&it.columns, |it| it.expression.clone());
            ("repeat", format!("for {} grouping set(s) of ({columns})", it.sets.len()))
        }
        Step::Lookup(it) => {
            let (name, filter) =
                (&stage.lookups[it.table as usize], clause("where", &it.predicate));
            let on = if it.on.is_empty() { "every row".into() } else { keys(&it.on) };
            (
                "lookup",
                format!("{}, in `{name}`{filter}, on {on}{}", it.how, clause("and", &it.condition)),
            )
        }
    }));
    lines
}

fn columns(all: &[Named]) -> String {
    list(all, |Named { name, expression }| match expression.trim_matches('"') == name {
        true => name.clone(),
        false => format!("{expression} AS {name}"),
    })
}

fn firsts(firsts: &Firsts) -> (&'static str, String) {
    let rows = match firsts.rows {
        u64::MAX => "all rows".into(),
        rows => format!("the first {rows}"),
    };
    let step = if firsts.number.is_some() { "number" } else { "keep" };
    (step, rows + &groups_in_order(&firsts.within, &firsts.order))
}

fn window(Window { within, order, values }: &Window) -> String {
    let values = list(values, |it| it.name.clone());
    format!("{values} over all rows{}", groups_in_order(within, order))
}

fn groups_in_order(within: &[String], order: &[SortKey]) -> String {
    let order = list(order, |it| it.column.clone() + if it.is_descending { " DESC" } else { "" });
    let parts = [("of each", within.join(", ")), ("by", order)];
    parts.iter().filter(|it| !it.1.is_empty()).map(|(words, it)| format!(" {words} {it}")).collect()
}

fn aggregate(Aggregate { mode, groups, values }: &Aggregate) -> String {
    let part = match mode {
        AggregateMode::Partial => "partial ",
        AggregateMode::Final => "final ",
        AggregateMode::Whole => "",
    };
    let values = list(values, |it| format!("{}({})", it.function, it.arguments.join(", ")));
    match (&*values, &*groups.join(", ")) {
        (values, "") => format!("{part}{values}"),
        ("", groups) => format!("{part}distinct {groups}"),
        (values, groups) => format!("{part}{values} by {groups}"),
    }
}

fn list<T>(items: &[T], text: impl Fn(&T) -> String) -> String {
    Vec::from_iter(items.iter().map(text)).join(", ")
}
