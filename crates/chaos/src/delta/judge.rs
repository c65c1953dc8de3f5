//! Compares what clients were told of one Delta table with what `deltalake` found in its log.

use serde_json::Value;

#[derive(Default)]
pub struct Sighting {
    pub joins: Vec<Join>,
    /// The writer of each version, after each round and at the end.
    pub histories: Vec<Vec<String>>,
    /// The versions that another writer was told it had made.
    pub other_writes: usize,
}

pub struct Join {
    pub name: String,
    pub how: &'static str,
    /// The exit codes of `join`, and of each `cancel`.
    pub code: Option<i32>,
    pub cancels: Vec<Option<i32>>,
    /// What `job` said once it had ended.
    pub outcome: Value,
}

impl Join {
    pub fn label(&self) -> String {
        let state = self.outcome["state"].as_str().unwrap_or_default();
        let reason = if self.was_forestalled() { " for another writer" } else { "" };
        let refusal =
            if self.cancels.contains(&Some(1)) { ", after a cancel was refused" } else { "" };
        format!("joins: {state}{reason}{refusal}")
    }

    fn was_forestalled(&self) -> bool {
        self.outcome["error"].as_str().is_some_and(|error| error.contains("another writer"))
    }
}

/// The promises that were broken, apart from the rows of each version.
pub fn judge(Sighting { joins, histories, other_writes }: &Sighting) -> Vec<String> {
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
        let is_told_rightly = match join.code {
            Some(0) => is_committed,
            Some(1) => !is_committed,
            code => code == Some(3),
        };
        let may_fail = join.was_forestalled() && *other_writes > 0;
        let checks = [
            (
                versions == Vec::from_iter(join.outcome["delta_version"].as_u64()),
                "the log disagrees",
            ),
            (is_committed == (versions.len() == 1), "it is not in the log exactly if it committed"),
            (is_told_rightly, "its client was told otherwise"),
            (!is_committed || !join.cancels.contains(&Some(0)), "a cancel was accepted"),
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
