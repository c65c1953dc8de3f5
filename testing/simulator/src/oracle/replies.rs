//! Checks that replies are linearizable: what a client is told was true in the quorum's log at some
//! time while it waited.

use std::time::Duration;

use lazyjoin_leader::Ticket;
use lazyjoin_model::{Failure, FailureDomain, JobId, JobRequest, Outcome, Redundancy, Work};
use lazyjoin_protocol::client::{JobState, JobStatus, Refusal, Reply, Request, Response};

use super::copies::survives;
use super::edits::{is_attach, lacks_days};
use super::history::Timed;
use super::{Promise, retirements, shortages};
use crate::env::trace;
use crate::world::World;

pub fn check_reply(world: &mut World, ticket: Ticket, reply: &Reply) {
    let Timed { value: request, at: sent_at } = &world.env.history.requests[ticket.0 as usize];
    let was = |table: &str, version| was_current(world, table, version, *sent_at);
    let is_true = match (request, reply) {
        (Request::Submit(request), Ok(Response::Job(status)))
            if confirms_what_is_gone(world, request, status, *sent_at) =>
        {
            false
        }
        (_, Ok(Response::Job(status))) => is_true_of_job(world, status, *sent_at),
        (Request::Table(name), Ok(Response::Table(table, _))) => was(name, Some(table.job)),
        (
            Request::Drop { table, version, token },
            Ok(told @ (Response::Dropped | Response::DroppedByAnother)),
        ) => {
            let (history, tables) = (&world.env.history, world.quorum.catalog.tables());
            let shown =
                [tables.named(table).map(|it| it.table.job), history.confirmed_version(table)];
            let first = history.batches.first_drop(*version);
            first.is_some_and(|first| (first == *token) == (*told == Response::Dropped))
                && !shown
                    .into_iter()
                    .flatten()
                    .any(|it| history.batches.are_of_one_table([it, *version]))
        }
        (Request::Submit(request), Err(Refusal::Failed(Failure::InputWithdrawn(_)))) => {
            world.env.history.batches.is_forestalled(request)
        }
        (_, Err(Refusal::Unconfirmed(_))) => {
            world.env.history.has_seen_faults && shortages::may_lack_witnesses(world)
        }
        (Request::Drop { .. }, Err(Refusal::NotReady(_))) => shortages::lacks_witness_quorum(world),
        (Request::Retire(worker, _) | Request::Retirement(worker), reply) => match reply {
            Ok(Response::Retirement(told)) => {
                retirements::is_true_of_retirement(world, worker, told)
            }
            Err(Refusal::Failed(Failure::CannotRetire { .. } | Failure::NoSuchWorker(_))) => true,
            _ => false,
        },
        (Request::Status, Ok(Response::Status(_))) => true,
        (_, Err(Refusal::Failed(Failure::NoSuchTable(table)))) => was(table, None),
        (Request::Submit(_), Err(Refusal::Failed(Failure::TableExists(table)))) => {
            world.env.history.versions.contains_key(table)
        }
        (Request::Submit(request), Err(Refusal::Failed(Failure::BadJoin(_))))
            if request.is_edit() =>
        {
            let has_been = |table: &String, test: fn(&World, JobId) -> bool| {
                let versions = world.env.history.versions.get(table).into_iter().flatten();
                versions.filter_map(|it| it.job).any(|it| test(world, it) && was(table, Some(it)))
            };
            match &request.work {
                _ if request.mode().keeps_rows() => has_been(&request.into, is_attach),
                Work::Join(join) => has_been(&join.tables.left, lacks_days),
                _ => false,
            }
        }
        // The roster that the leader saw may since have changed, but only by a fault.
        (Request::Submit(request), Err(Refusal::Failed(Failure::TooFewRacks))) => {
            let sites = world.quorum.catalog.roster().staying().map(|(_, it)| &it.site);
            request.copies_across != Some(FailureDomain::Machines)
                && !matches!(&request.work, Work::Attach { options, .. } if !options.replicates)
                && (world.env.history.has_seen_faults || !survives(Redundancy::TwoRacks, sites))
        }
        (Request::Submit(request), Err(Refusal::Failed(Failure::JobOutdated { .. }))) => {
            is_outdated(world, request)
        }
        (Request::Submit(request), Err(refusal @ (Refusal::Rereading | Refusal::Unproven(_)))) => {
            let is_reread = match request.destination() {
                Some(_) => world.env.history.ended.contains_key(&request.name),
                None => matches!(request.work, Work::Attach { .. }) && is_repeat(world, request),
            };
            is_reread && (*refusal == Refusal::Rereading || world.env.history.has_seen_faults)
        }
        // A failure is told only after a look at the job's table.
        (Request::Job { name, .. } | Request::Cancel(name), Err(Refusal::Rereading)) => {
            let named = world.quorum.catalog.jobs().named(name);
            named.is_some_and(|(job, _)| job.request.writes_log())
        }
        // A cancel can overtake its submit, but no other request can.
        (Request::Cancel(_), Err(Refusal::Failed(Failure::NoSuchJob(_)))) => true,
        _ => false,
    };
    if !is_true {
        let detail = format!("{request:?} was answered with {reply:?}");
        world.env.violate(Promise::Final, detail);
    } else if let (Request::Submit(request), Err(Refusal::Failed(Failure::JobOutdated { .. }))) =
        (request, reply)
        && request.mode().keeps_rows()
    {
        world.env.count("path: the repeat of an edit was refused".into());
    } else if let Ok(Response::Job(job)) = reply
        && matches!(job.state, JobState::Ended(_))
    {
        trace!(world.env, "client {ticket:?} is told that `{}` has ended", job.request.name);
    }
}

/// Whether a repeated job may be refused as outdated: another submission started it, it has
/// committed, and since then its table has changed, or for an attach some machine's input.
fn is_outdated(world: &World, request: &JobRequest) -> bool {
    let history = &world.env.history;
    is_repeat(world, request)
        && (!request.mode().keeps_rows() || history.batches.gone_at(&request.name).is_some())
        && (history.versions.get(&request.into).is_some_and(|it| it.len() > 1)
            || matches!(request.work, Work::Attach { .. }) && history.has_lost_input)
}

/// Whether a repeat is told of a commit whose rows had left the table before it was sent.
fn confirms_what_is_gone(
    world: &World,
    request: &JobRequest,
    status: &JobStatus,
    sent_at: Duration,
) -> bool {
    matches!(status.state, JobState::Ended(Outcome::Committed(_)))
        && status.request.token != request.token
        && world.env.history.batches.gone_at(&request.name).is_some_and(|at| at < sent_at)
}

fn is_repeat(world: &World, request: &JobRequest) -> bool {
    let named = world.quorum.catalog.jobs().named(&request.name);
    matches!(named, Some((job, Some(Outcome::Committed(_)))) if job.request.token != request.token)
}

fn is_true_of_job(world: &World, status: &JobStatus, sent_at: Duration) -> bool {
    let name = &status.request.name;
    let Some((job, logged)) = world.quorum.catalog.jobs().named(name) else { return false };
    let ended = world.env.history.ended.get(name);
    let former = world.env.history.former_ids.get(&status.id);
    let had_id = former.is_some_and(|it| it.value == *name && it.at >= sent_at);
    (job.id == status.id || had_id && matches!(status.state, JobState::Running(_)))
        && match &status.state {
            JobState::Running(_) => ended.is_none_or(|end| end.at >= sent_at),
            JobState::Ended(told) => {
                logged == Some(told)
                    && ended.is_some_and(|end| is_witnessed(world, told, end.value))
                    // From now on no read may leave its table out.
                    && match told {
                        Outcome::Committed(summary) if job.request.destination().is_none() => {
                            let version = summary.unchanged_version().unwrap_or(job.id);
                            was_current(world, &job.request.into, Some(version), Duration::ZERO)
                        }
                        _ => true,
                    }
            }
        }
}

/// Whether enough workers had witnessed the log position of a job's end before a client was told.
fn is_witnessed(world: &World, outcome: &Outcome, index: u64) -> bool {
    match outcome {
        Outcome::Failed(_) => true,
        // The table's model has checked the intent's witnesses by the same rule, and from the intent
        // any leader finds the commit in the table again.
        Outcome::Committed(summary) if summary.table_version.is_some() => true,
        _ => world.env.history.is_witnessed(index),
    }
}

/// Whether `version` was the table's current version, or with `None` the table was absent, at
/// any time from `since`. A change takes effect when the log says that it was witnessed, which is
/// when the first client may hear of it.
fn was_current(world: &World, table: &str, version: Option<JobId>, since: Duration) -> bool {
    let history = world.env.history.versions.get(table).map_or(&[][..], Vec::as_slice);
    let last = history.iter().rposition(|it| it.confirmed_at.is_some_and(|at| at < since));
    let mut later = history[last.map_or(0, |at| at + 1)..].iter();
    last.and_then(|at| history[at].job) == version
        || later.any(|it| it.job == version && it.confirmed_at.is_some())
}
