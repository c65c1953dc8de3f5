//! Compares what clients were told of one Delta table with what `deltalake` found in its log.

use serde_json::Value;

/// All that was observed of one Delta table.
#[derive(Default)]
pub struct Observations {
    pub joins: Vec<Join>,
    /// The table's log as read after each round and at the end: for each version, the job that
    /// wrote it, or an empty string for another writer.
    pub histories: Vec<Vec<String>>,
    /// How many versions another writer was told that it had written.
    pub other_writes: usize,
}

/// What a join is asked to do. It replaces the table's rows unless it appends.
#[derive(Clone, Copy)]
pub struct Write {
    pub how: &'static str,
    pub appends: bool,
    pub is_partitioned: bool,
}

pub struct Join {
    pub name: String,
    pub write: Write,
    /// This version and the later ones were written after the job began, if that is known.
    pub first_unseen_version: Option<usize>,
    /// The name of the round's other join, if it appends.
    pub racing_append: Option<String>,
    /// The exit codes of `join`, and of each `cancel`.
    pub code: Option<i32>,
    pub cancels: Vec<Option<i32>>,
    /// Whether it had ended by a cancel, before a repeat asked its table.
    pub was_stopped: bool,
    /// What `job` said once it had ended.
    pub outcome: Value,
    /// The version that this outcome names.
    pub version: Option<u64>,
}

impl Join {
    pub fn label(&self) -> String {
        let state = self.outcome["state"].as_str().unwrap_or_default();
        let reason = if self.lost_to_other_writer() { " for another writer" } else { "" };
        let refusal =
            if self.cancels.contains(&Some(1)) { ", after a cancel was refused" } else { "" };
        let kind = if self.write.appends { "appends" } else { "replacements" };
        format!("{kind}: {state}{reason}{refusal}")
    }

    fn lost_to_other_writer(&self) -> bool {
        self.outcome["error"].as_str().is_some_and(|error| error.contains("another writer"))
    }

    /// Each job is run once. So if it finds an earlier run in the table, it has taken its own write
    /// for another's, and a cancel could meanwhile have deleted its committed files.
    fn claims_earlier_run(&self) -> bool {
        self.outcome["warnings"].to_string().contains("an earlier run of this job had committed")
    }

    fn does_not_fit(&self) -> bool {
        let error = self.outcome["error"].as_str().unwrap_or_default();
        ["--overwrite-schema", "not in the table", "no column"].iter().any(|it| error.contains(it))
    }
}

/// Returns the promises that were broken. The rows of each version are checked elsewhere.
pub fn judge(Observations { joins, histories, other_writes }: &Observations) -> Vec<String> {
    let mut violations = Vec::new();
    if let Some(pair) = histories.windows(2).find(|pair| !pair[1].starts_with(&pair[0])) {
        violations.push(format!("its history changed from {:?} to {:?}", pair[0], pair[1]));
    }
    let history = histories.last().map_or(&[][..], Vec::as_slice);
    if history.iter().filter(|writer| writer.is_empty()).count() < *other_writes {
        violations.push("another writer's version was overwritten".into());
    }
    for join in joins {
        let versions = (0..history.len() as u64).filter(|&at| history[at as usize] == join.name);
        let (versions, state) = (Vec::from_iter(versions), &join.outcome["state"]);
        let (is_committed, is_cancelled) = (state == "committed", state == "cancelled");
        // A table that the other writer created has other columns than any join's result.
        let is_foreign = history.first().is_some_and(String::is_empty);
        let is_refused = join.does_not_fit() && is_foreign;
        let is_told_rightly = match join.code {
            Some(0) => is_committed,
            Some(1) => !is_committed,
            Some(2) => is_refused,
            code => code == Some(3),
        };
        let may_lose = match join.write.appends {
            true => is_foreign,
            false => {
                *other_writes > 0
                    || join.racing_append.as_ref().is_some_and(|name| history.contains(name))
            }
        };
        let may_fail = is_refused || join.lost_to_other_writer() && may_lose;
        let is_replacement =
            |name: &String| joins.iter().any(|other| other.name == *name && !other.write.appends);
        let unseen = join.first_unseen_version.zip(versions.first());
        let unseen = unseen.and_then(|(first, &own)| history.get(first..own as usize));
        let spares_others =
            join.write.appends || unseen.unwrap_or_default().iter().all(is_replacement);
        let checks = [
            (versions == Vec::from_iter(join.version), "the log disagrees"),
            (is_committed == (versions.len() == 1), "it is not in the log exactly if it committed"),
            (spares_others, "it removed rows that were written while it ran"),
            (!join.claims_earlier_run(), "it took its own write for that of an earlier run"),
            (is_told_rightly, "its client was told otherwise"),
            (!is_committed || !join.cancels.contains(&Some(0)), "a cancel was accepted"),
            (is_cancelled || !join.was_stopped, "a repeat has undone its cancel"),
            (!is_cancelled || !join.cancels.is_empty(), "nobody cancelled it"),
            (is_committed || is_cancelled || may_fail, "it had all that it needed"),
        ];
        violations.extend(checks.iter().filter(|(holds, _)| !holds).map(|(_, broken)| {
            let error = join.outcome["error"].as_str().unwrap_or_default();
            format!(
                "{} is {state} and wrote versions {versions:?}, but {broken} {error}",
                join.name
            )
        }));
    }
    violations
}
