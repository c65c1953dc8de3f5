//! A job's name is used once, however many jobs follow, and little else stays of old jobs.

use std::time::Duration;

use lazyjoin_catalog::{Catalog, Denial, JobCommand, TableCommand};
use lazyjoin_model::*;

#[derive(Default)]
struct Jobs(Catalog);

impl Jobs {
    fn start(&mut self, request: JobRequest) -> Result<JobId, Denial> {
        // All ids take the same number of bytes, as random ones do.
        let (job, redundancy) = (JobId(1 << 63 | self.0.sequence()), Redundancy::TwoMachines);
        let request = Box::new(JobRequest { replace: true, ..request });
        self.0
            .apply(JobCommand::Submit {
                expects: Some(Expectation::Nothing),
                job,
                request,
                redundancy,
                plan: None,
                sources: Default::default(),
            })
            .map(|()| job)
    }

    fn commit(&mut self, request: JobRequest) {
        let table = Table::new(self.start(request).unwrap(), Schema::default(), Vec::new());
        self.0
            .apply(JobCommand::Publish { table, summary: Box::default(), confirmations: None })
            .unwrap();
    }

    fn fail(&mut self, request: JobRequest) {
        let job = self.start(request).unwrap();
        self.0.apply(JobCommand::Fail(job, Failure::Cancelled)).unwrap();
    }

    /// Commits so many jobs with generated names, each with a request of about that many bytes.
    fn pass(&mut self, count: usize, bytes: usize) {
        for _ in 0..count {
            let name = format!("20270101-{:012x}", self.0.sequence());
            let options = AttachOptions { filter: Some("x".repeat(bytes)), ..Default::default() };
            let work = Work::Attach { folder: "t".into(), options };
            self.commit(JobRequest { is_name_generated: true, work, ..request(&name, "t") });
        }
    }

    #[track_caller]
    fn assert_refuses(&mut self, job: &str, state: ForgottenState) {
        let failure = Failure::JobForgotten { job: job.into(), state };
        assert_eq!(self.start(request(job, "t")), Err(failure.into()));
    }
}

fn request(name: &str, into: &str) -> JobRequest {
    JobRequest::new(name.into(), into.into(), Duration::ZERO, Work::attach("t"))
}

#[test]
fn a_job_id_never_runs_again_however_many_jobs_have_passed() {
    let mut jobs = Jobs::default();
    jobs.commit(request("replaced", "t"));
    jobs.commit(request("kept", "kept"));
    jobs.fail(request("failed", "t"));
    jobs.pass(10_010, 0);

    jobs.assert_refuses("replaced", ForgottenState::Committed);
    jobs.assert_refuses("failed", ForgottenState::Failed);
    assert!(jobs.0.jobs().named("kept").is_some(), "a retry attaches while the table exists");
    jobs.commit(request("next", "kept"));
    jobs.assert_refuses("kept", ForgottenState::Committed);

    // Somebody passes the id that a command printed long ago.
    jobs.assert_refuses("20270101-000000000006", ForgottenState::Unknown);
    jobs.commit(request("20270102-000000000006", "t"));
}

#[test]
fn the_next_try_at_a_task_is_never_one_that_would_repeat_it() {
    let mut jobs = Jobs::default();
    let next = |jobs: &Jobs| jobs.0.jobs().next_name_for("task", |_| false);
    ["task", "task.0", "task.01", "task.1.1"].iter().for_each(|it| jobs.commit(request(it, "t")));
    assert_eq!(next(&jobs), "task.1");
    jobs.fail(request("task.1", "t"));
    jobs.pass(10_000, 0);
    assert_eq!(next(&jobs), "task.2");
    jobs.commit(request("task.2", "t"));
    assert_eq!(next(&jobs), "task.2");
    jobs.pass(10_001, 0);
    assert_eq!(next(&jobs), "task.2");
}

#[test]
fn the_catalog_does_not_grow_with_jobs_whose_names_nobody_chose() {
    let mut jobs = Jobs::default();
    let bytes = |jobs: &Jobs| postcard::to_stdvec(jobs.0.jobs()).unwrap().len();
    jobs.pass(10_200, 120_000);
    let early = bytes(&jobs);
    jobs.pass(400, 120_000);
    assert!(bytes(&jobs) <= early + 100 && early < 10 << 20);
}

#[test]
fn a_repeat_is_recognized_for_10_000_jobs_however_long_their_requests_are() {
    let join = |last: char, column: &str| {
        let mut spec = JoinSpec::new(vec![Sides::from_fn(|_| "key".into())], JoinType::Left);
        spec.predicates.left = Some(format!("{}{last}", "x".repeat(120_000)));
        spec.select = vec![column.into()];
        let tables = Sides::from_fn(|_| "t".into());
        let work = Work::Join(JoinRequest::new(tables, spec, Policy::Lazy));
        JobRequest { work, replace: true, ..request("long", "s3://lake/out") }
    };
    let mut jobs = Jobs::default();
    jobs.pass(100, 120_000);
    jobs.fail(join('a', "key"));
    jobs.pass(100, 120_000);
    jobs.0 = lazyjoin_stored::decode(&lazyjoin_stored::encode(&jobs.0)).unwrap();
    jobs.pass(9_899, 2_000);

    let (job, outcome) = jobs.0.jobs().named("long").expect("it is among the last 10,000");
    assert_eq!(outcome, Some(&Outcome::Failed(Failure::Cancelled)));
    assert!(postcard::to_stdvec(job).unwrap().len() < 200);
    assert_eq!(job.request.destination(), Url::parse("s3://lake/out").ok());
    assert!(job.is_repeated_by(&join('a', "key")));
    assert!(!job.is_repeated_by(&join('b', "key")) && !job.is_repeated_by(&join('a', "other")));
    let write = WriteOptions { format: OutputFormat::Iceberg, ..WriteOptions::default() };
    assert!(!job.is_repeated_by(&JobRequest { write, ..join('a', "key") }));
    jobs.pass(1, 0);
    jobs.assert_refuses("long", ForgottenState::Failed);
}

#[test]
fn the_catalog_does_not_grow_with_the_options_of_loads() {
    let mut jobs = Jobs::default();
    let layout = Layout {
        schema: Schema(vec![0; 120_000]),
        partition_by: Vec::new(),
        stores_partition_columns: true,
        spreads_files: false,
        rules: Box::default(),
    };
    let write = WriteOptions { format: OutputFormat::Files(Some(layout)), ..Default::default() };
    let load = |name: &str, digest| JobRequest {
        work: Work::Load { digest: Checksum(digest) },
        write: write.clone(),
        replace: true,
        ..request(name, "t")
    };
    (0..200).for_each(|number| jobs.fail(load(&format!("j{number}"), 1)));
    assert!(postcard::to_stdvec(jobs.0.jobs()).unwrap().len() < 16 << 20);
    let (job, _) = jobs.0.jobs().named("j100").unwrap();
    assert!(job.is_repeated_by(&load("j100", 1)) && !job.is_repeated_by(&load("j100", 2)));
}

#[test]
fn a_new_worker_gets_the_chosen_names_however_many_versions_have_ended() {
    let mut jobs = Jobs::default();
    jobs.commit(request("monday", "t"));
    let chosen = |jobs: &Jobs| {
        let mut facts = jobs.0.earlier_records(None, u64::MAX, 0..usize::MAX);
        facts.retain(|it| matches!(it, Fact::Spent(_)));
        facts
    };
    jobs.pass(1, 0);
    let monday = chosen(&jobs)[0];
    jobs.pass(10_100, 0);
    assert!(chosen(&jobs).contains(&monday));
}

#[test]
fn a_table_lists_a_bounded_number_of_its_appends_and_forgets_none_that_workers_have_yet_to_record()
{
    let mut jobs = Jobs::default();
    let append = |jobs: &mut Jobs, name: String, is_name_generated| {
        let mut request = JobRequest { is_name_generated, ..request(&name, "t") };
        request.write.mode = Some(WriteMode::Append);
        jobs.commit(request);
        let lineage = jobs.0.tables().named("t").unwrap().lineage.clone().unwrap();
        (lineage.applied.len(), lineage.has_forgotten)
    };
    let generated = |number: usize| format!("20270101-{number:012x}");
    append(&mut jobs, "monday".into(), false);
    for number in 0..1_010 {
        assert_eq!(append(&mut jobs, generated(number), true), (number + 2, false));
    }
    jobs.0.apply(TableCommand::DropsRecorded(jobs.0.sequence())).unwrap();
    assert_eq!(append(&mut jobs, generated(2_000), true), (1_001, true));
    assert!(
        !jobs.0.tables().named("t").unwrap().lineage.as_ref().unwrap().applied[0].is_name_generated
    );
}

#[test]
fn a_table_of_an_earlier_release_has_no_append_from_before_an_end_that_a_recovery_has_noted() {
    let (mut catalog, redundancy) = (Catalog::default(), Redundancy::TwoMachines);
    let append = |catalog: &mut Catalog, job| {
        let mut request = request(&format!("job-{job}"), "t");
        request.write.mode = Some(WriteMode::Append);
        let (request, sources) = (Box::new(request), Default::default());
        let submit = JobCommand::Submit {
            expects: None,
            job,
            request: request.clone(),
            redundancy,
            plan: None,
            sources,
        };
        catalog.apply(submit).unwrap();
        let (table, summary) = (Table::new(job, Schema::default(), Vec::new()), Box::default());
        catalog.apply(JobCommand::Publish { table, summary, confirmations: None }).unwrap();
        request
    };
    let dropped = append(&mut catalog, JobId(1));
    catalog.apply(lazyjoin_catalog::RecoveryCommand::Withdraw(vec![JobId(1)])).unwrap();
    let later = [2, 3].map(|job| append(&mut catalog, JobId(job)));
    assert_eq!(catalog.applied(&dropped), None);
    assert!(later.iter().all(|it| catalog.applied(it).is_some()));
}
