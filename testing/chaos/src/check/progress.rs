//! Checks that calls succeed when enough of the cluster survives, fail with a clear error when it
//! does not, and always end.

use std::net::Ipv4Addr;

use super::answers::{self, JobState};
use super::jobs::{self, Job};
use super::survival::Survival;
use super::{Promise, Record, Violation};
use crate::history::{Call, End, PublishingJob, Request, Source, Span};

/// Beyond its stall timeout, a call may need this long for the work that can still be done, and to say that it failed.
const GRACE_MS: u64 = 30_000;
/// The timeout assumed for commands that have no `--stall-timeout`, for which the documents give
/// none.
const QUESTION_STALL_TIMEOUT_MS: u64 = 30_000;
/// A read-only command may still fail this long after a quorum has returned, while that elects a
/// leader.
const ELECTION_MS: u64 = 5000;
/// An outage excuses a failure only if it lasted longer than the call's stall timeout divided by
/// this.
const EXCUSING_OUTAGE_DIVISOR: u64 = 4;

pub fn check(record: &Record) -> Vec<Violation> {
    let (survival, jobs) = (Survival::new(record), jobs::all(record));
    let mut found: Vec<_> = record.calls.iter().filter_map(|call| hung(record, call)).collect();
    for job in &jobs {
        found.extend(
            job.submissions().filter_map(|call| submission(record, &survival, &jobs, job, call)),
        );
    }
    found.extend(record.calls.iter().filter_map(|call| reading(record, &survival, call)));
    found
}

fn stall_timeout_ms(call: &Call) -> u64 {
    match call.request {
        Request::PublishingJob(PublishingJob { stall_timeout_s, .. })
        | Request::Export { stall_timeout_s, .. }
        | Request::ChangeMembership { stall_timeout_s, .. } => stall_timeout_s * 1000,
        _ => QUESTION_STALL_TIMEOUT_MS,
    }
}

/// The stall timeout starts again whenever a fault begins or heals, since either may let a job get
/// further.
fn hung(record: &Record, call: &Call) -> Option<Violation> {
    let changes = record.faults.iter().flat_map(|fault| [fault.span.start_ms, fault.span.end_ms]);
    let mut edges: Vec<u64> = changes.filter(|&at_ms| call.span.contains(at_ms)).collect();
    edges.extend([call.span.start_ms, call.span.end_ms]);
    edges.sort();
    let too_long =
        edges.windows(2).any(|pair| pair[1] - pair[0] > stall_timeout_ms(call) + GRACE_MS);
    (too_long || call.end == End::Hung)
        .then(|| Promise::NoHang.broken_by(call, "outlasted its stall timeout"))
}

/// Checks that a submission succeeded only if it could, and failed only for a true reason that it
/// names.
fn submission(
    record: &Record,
    survival: &Survival,
    jobs: &[Job],
    job: &Job,
    call: &Call,
) -> Option<Violation> {
    let make = job.make;
    let life = Span { start_ms: job.submitted_ms(), ..call.span };
    let End::Exit(code @ 0..=3) = call.end else { return None };
    // While witnesses may be lacking, such a failure is judged like one that is final.
    let is_unwitnessed =
        answers::is_unwitnessed(&call.answer) && may_lack_witnesses(survival, call);
    let code = if code == 3 && is_unwitnessed { 1 } else { code };
    let mut fatal = record.faults.iter().filter_map(|fault| fault.fatal);
    if code == 0 {
        let impossible = make.is_join()
            && fatal.any(|fatal| fatal.contains(life.start_ms) && fatal.contains(life.end_ms));
        return impossible.then(|| {
            Promise::FailsExplicitly.broken_by(call, "succeeded though too little survived")
        });
    }

    if code == 1 && matches!(make.source, Source::Attach { may_be_refused: true, .. }) {
        return (!names_something(answers::error(call)))
            .then(|| Promise::FailsExplicitly.broken_by(call, "named no file and no machine"));
    }

    let cancelled = answers::job_state(call) == Some(JobState::Cancelled)
        || is_unwitnessed
            && answers::error(call).contains("the job was cancelled")
            && job.was_asked_to_cancel(call.span.end_ms);
    let blames = |table: &str| answers::error(call).contains(&format!("`{table}`"));
    let name_taken = !make.replace
        && blames(&make.table)
        && jobs.iter().any(|rival| {
            let in_the_way = rival.may_have_committed()
                || rival.submissions().any(|other| other.span.overlaps(life));
            rival.make.table == make.table
                && rival.make.job != make.job
                && rival.submitted_ms() <= life.end_ms
                && in_the_way
        });
    let input_gone = make.inputs().into_iter().filter(|input| blames(input)).any(|input| {
        let last = record.writes(input).filter(|write| write.span.start_ms <= life.end_ms).last();
        last.is_none_or(|write| {
            write.make().is_none() || !write.succeeded() || write.span.overlaps(life)
        })
    });
    // A job that was seen running has its inputs, whatever is done to their names afterwards.
    let input_gone = input_gone && job.accepted_ms().is_none();
    if code != 3 && (cancelled || name_taken || input_gone) {
        return None;
    }
    let attaches = matches!(make.source, Source::Attach { .. });
    let lacking_ms = match code {
        1 => survival.lacking_ms(&make.inputs(), attaches, life),
        2 => 0,
        _ => survival.without_quorum_ms(life),
    };
    if lacking_ms <= stall_timeout_ms(call) / EXCUSING_OUTAGE_DIVISOR {
        Some(Promise::Completes.broken_by(call, "enough survived"))
    } else if life.ms() < stall_timeout_ms(call) {
        Some(Promise::FailsExplicitly.broken_by(call, "gave up before its stall timeout ran out"))
    } else if code == 1 && !names_something(answers::error(call)) {
        Some(Promise::FailsExplicitly.broken_by(call, "named no file and no machine"))
    } else {
        None
    }
}

/// Whether two workers, or the quorum, were out during the call or just before it.
fn may_lack_witnesses(survival: &Survival, call: &Call) -> bool {
    survival.lacking_ms(&[], true, with_election(call.span)) > 0
}

fn with_election(span: Span) -> Span {
    Span { start_ms: span.start_ms.saturating_sub(ELECTION_MS), ..span }
}

/// Whether the error names a file or a machine.
fn names_something(error: &str) -> bool {
    let mut words = error.split(|letter: char| !letter.is_ascii_digit() && letter != '.');
    error.contains(".parquet") || words.any(|word| word.parse::<Ipv4Addr>().is_ok())
}

/// Judges every failed call that is not a submission. Exit code 2 is an answer, which the other checks judge.
fn reading(record: &Record, survival: &Survival, call: &Call) -> Option<Violation> {
    if !matches!(call.end, End::Exit(1 | 3)) || answers::job_state(call).is_some() {
        return None;
    }
    match &call.request {
        Request::PublishingJob(_) | Request::Intrude { .. } => None,
        Request::Export { table, .. } => {
            let changed = record.writes(table).any(|write| write.span.overlaps(call.span));
            let lacking_ms = survival.lacking_ms(&[table], false, call.span);
            let lacking =
                lacking_ms > stall_timeout_ms(call).min(call.span.ms()) / EXCUSING_OUTAGE_DIVISOR;
            (!changed && !lacking)
                .then(|| Promise::Readable.broken_by(call, "a copy of every file survived"))
        }
        Request::Cancel { .. }
            if call.end == End::Exit(3)
                && answers::error(call).contains("cannot be confirmed")
                && may_lack_witnesses(survival, call) =>
        {
            None
        }
        _ => (survival.without_quorum_ms(with_election(call.span)) == 0)
            .then(|| Promise::Answers.broken_by(call, "a quorum survived")),
    }
}
