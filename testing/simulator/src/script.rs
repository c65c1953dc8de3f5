//! Reads a [`Scenario`] from a script, so that a regression test says exactly what it runs.
//!
//! Each line is a keyword followed by `name=value` pairs and flags. Indentation is only for the
//! reader, and `#` begins a comment line. Sizes are in bytes, and rates in bytes a second.
//!
//! ```text
//! simulation timing_seeds=7,8,9 message_delay_max=40ms [slow_cpu] [one_copy]
//! every_worker join_memory=N run_memory=N run_scratch=N block_scratch=N compute_rate=N
//!   [disk_rate=N] [uplink_rate=N] [timed_reads]                  on the same line
//! worker machine=m0 [rack=r0] threads=2 link_rate=N [spare]      numbered from 0, spares last
//! client at=JoinSubmitted+200ms                                  runs the lines below, in order
//!   attach JOB min_copies=2
//!     file bytes=N parts=3 on=0,2 [hot_share=0.3 hot_weight=600]
//!   load JOB [abandon]                                           its files have no `on`
//!   join JOB left=a right=b type=Inner policy=Lazy [abandon] [append] [recut]
//!   cancel job=NAME | read table=NAME | drop table=NAME | status
//!   retire worker=1 data_loss=Refused
//! fault kind=PairCut worker=1 [other=2] at=SegmentAccepted+50ms [lasts=2000ms]
//!
//! JOB is: job=NAME into=TABLE stall_timeout=120s [replace] [copies_across=racks]
//! ```
//!
//! A fault without `lasts` never heals. The scenario is run once for each of the `timing_seeds`,
//! which decide only what a real cluster leaves to chance as well: message delays, election times,
//! identifiers, and which file a bit flip hits.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::rc::Rc;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use lazyjoin_model::{
    AttachOptions, DataLoss, JobRequest, JoinRequest, JoinSpec, JoinType, Policy, Sides, Site,
    Work, WriteMode,
};
use lazyjoin_protocol::session::Capacity;

use crate::client::{Client, Operation};
use crate::data::{self, Content, KEY, Skew};
use crate::env::{Milestone, Trigger};
use crate::fault::{FaultKind, InjectedFault};
use crate::host::HostSpec;
use crate::scenario::{InputFile, Scenario};

/// The `name=value` pairs of one line that have not been used yet. A flag has an empty value.
#[derive(Clone, Default)]
struct Fields<'a>(BTreeMap<&'a str, &'a str>);

/// Returns the script's scenario, once for each of its timing seeds.
pub fn parse(script: &str) -> Result<Vec<Scenario>> {
    let mut timing_seeds = Vec::new();
    let (mut scenario, mut every_worker) = (Scenario::default(), Fields::default());
    for (line, number) in script.lines().zip(1..) {
        let mut words = line.split_whitespace();
        let Some(keyword) = words.next().filter(|word| !word.starts_with('#')) else { continue };
        let mut fields = Fields(words.map(|it| it.split_once('=').unwrap_or((it, ""))).collect());
        match keyword {
            "simulation" => timing_seeds = fields.list("timing_seeds")?,
            "every_worker" => every_worker = std::mem::take(&mut fields),
            "worker" => fields.0.extend(&every_worker.0),
            _ => {}
        }
        add_line(&mut scenario, keyword, &mut fields, number)
            .with_context(|| format!("line {number}"))?;
        ensure!(fields.0.is_empty(), "line {number}: unknown fields {:?}", fields.0);
    }
    ensure!(!timing_seeds.is_empty(), "the `simulation` line is missing");
    Ok(timing_seeds.into_iter().map(|seed| Scenario { seed, ..scenario.clone() }).collect())
}

fn add_line(scenario: &mut Scenario, keyword: &str, it: &mut Fields, number: u64) -> Result<()> {
    match keyword {
        "simulation" => {
            scenario.message_delay_max = duration(it.text("message_delay_max")?)?;
            scenario.has_slow_cpu = it.flag("slow_cpu");
            scenario.keeps_one_copy = it.flag("one_copy");
        }
        "every_worker" => {}
        "worker" => {
            scenario.initial_workers += usize::from(!it.flag("spare"));
            scenario.hosts.push(it.host(scenario.hosts.len())?);
        }
        "client" => scenario.clients.push(Client::new(it.trigger()?, [])),
        "fault" => scenario.faults.push(it.fault()?),
        "file" => add_file(scenario, it, number)?,
        _ => {
            let client = scenario.clients.last_mut().context("no `client` comes before this")?;
            client.operations.push_back(it.operation(keyword)?);
        }
    }
    Ok(())
}

/// Adds a file to the last `attach` or `load`. Its line number makes its checksum unique.
fn add_file(scenario: &mut Scenario, it: &mut Fields, number: u64) -> Result<()> {
    let stats = data::stats(it.get("bytes")?, number << 48 | (it.get::<u64>("parts")? - 1));
    let share = it.optional("hot_share")?.unwrap_or_default();
    let weight = it.optional("hot_weight")?.unwrap_or_default();
    let content = Rc::new(Content { stats, skew: Skew { share, weight }, origin: None });
    match scenario.clients.last_mut().and_then(|client| client.operations.back_mut()) {
        Some(Operation::Run(JobRequest { work: Work::Attach { folder, .. }, .. }, _)) => {
            let earlier = scenario.inputs.iter().filter(|file| file.path.starts_with(&*folder));
            let path = format!("{folder}{}", earlier.count());
            scenario.inputs.push(InputFile { path, content, holders: it.list("on")? });
        }
        Some(Operation::Run(_, files) | Operation::Abandon(_, files)) => files.push(content),
        _ => bail!("no `attach` or `load` comes before this"),
    }
    Ok(())
}

impl<'a> Fields<'a> {
    fn host(&mut self, number: usize) -> Result<HostSpec> {
        Ok(HostSpec {
            is_reading_timed: self.flag("timed_reads"),
            number,
            site: Site {
                machine: self.get("machine")?,
                rack: self.optional("rack")?,
                ..Site::default()
            },
            capacity: Capacity {
                join_memory_bytes: self.get("join_memory")?,
                run_bytes_max: self.get("run_scratch")?,
                block_bytes_max: self.get("block_scratch")?,
                task_bytes_max: u64::MAX,
                scans: self.get("threads")?,
            },
            run_memory_bytes: self.get("run_memory")?,
            link_bytes_per_second: self.get("link_rate")?,
            compute_bytes_per_second: self.get("compute_rate")?,
            disk_bytes_per_second: self.optional("disk_rate")?.unwrap_or(f64::INFINITY),
            uplink_bytes_per_second: self.optional("uplink_rate")?.unwrap_or(f64::INFINITY),
        })
    }

    fn operation(&mut self, keyword: &str) -> Result<Operation> {
        let work = match keyword {
            "cancel" => return Ok(Operation::Cancel(self.get("job")?)),
            "read" => return Ok(Operation::Read(self.get("table")?)),
            "drop" => return Ok(Operation::Drop(self.get("table")?)),
            "status" => return Ok(Operation::Status),
            "retire" => {
                let loss = named(self.text("data_loss")?, &[DataLoss::Refused, DataLoss::Accepted]);
                return Ok(Operation::Retire(self.get("worker")?, loss?));
            }
            "load" => Work::Load { digest: Default::default() },
            "attach" => Work::Attach {
                folder: format!("{}/", self.clone().text("job")?),
                options: AttachOptions {
                    min_copies: self.optional("min_copies")?,
                    ..AttachOptions::default()
                },
            },
            "join" => {
                let join_type = named(self.text("type")?, &JoinType::ALL)?;
                let mut spec = JoinSpec::new(vec![Sides::from_fn(|_| KEY.into())], join_type);
                // A table that spells its column in another way has the result's files recut.
                spec.select
                    .extend(self.flag("recut").then(|| format!("{KEY} AS {}", KEY.to_uppercase())));
                Work::Join(JoinRequest {
                    query: Box::default(),
                    other_plan: Vec::new(),
                    target: None,
                    tables: Sides { left: self.get("left")?, right: self.get("right")? },
                    spec,
                    policy: named(self.text("policy")?, &Policy::ALL)?,
                })
            }
            _ => bail!("unknown keyword `{keyword}`"),
        };
        let mut request = JobRequest {
            is_sole_writer: false,
            trusts_reads_within: None,
            refresh: false,
            priority: Default::default(),
            cuts: Default::default(),
            is_name_generated: false,
            token: None,
            input_versions: Default::default(),
            statement_tables: Vec::new(),
            binding: None,
            name: self.get("job")?,
            into: self.get("into")?,
            replace: self.flag("replace"),
            stall_timeout: duration(self.text("stall_timeout")?)?,
            deadline: None,
            copies_across: self.optional("copies_across")?,
            write: Default::default(),
            work,
        };
        request.write.mode = self.flag("append").then_some(WriteMode::Append);
        let operation = if self.flag("abandon") { Operation::Abandon } else { Operation::Run };
        Ok(operation(request, Vec::new()))
    }

    fn fault(&mut self) -> Result<InjectedFault> {
        use FaultKind::*;
        let special = [ThreadsHung, Drain, Relabel, SlowDisk, SlowProcessors, RottingDisk];
        let kinds = [&FaultKind::ALL[..], &special].concat();
        let (kind, host) = (named(self.text("kind")?, &kinds)?, self.get("worker")?);
        let other = self.optional("other")?.unwrap_or(host);
        let lasts = self.0.remove("lasts").map(duration).transpose()?;
        Ok(InjectedFault { kind, host, other, trigger: self.trigger()?, lasts })
    }

    fn trigger(&mut self) -> Result<Trigger> {
        use Milestone::*;
        let (after, delay) = self.text("at")?.split_once('+').context("`at` has no `+`")?;
        let all = [Start, JoinSubmitted, SegmentAccepted, HoldersAsked, CommitProposed];
        Ok(Trigger { after: named(after, &all)?, delay: duration(delay)? })
    }

    fn flag(&mut self, name: &str) -> bool {
        self.0.remove(name).is_some()
    }

    fn text(&mut self, name: &str) -> Result<&'a str> {
        self.0.remove(name).with_context(|| format!("`{name}` is missing"))
    }

    fn get<T: FromStr>(&mut self, name: &str) -> Result<T> {
        self.text(name)?.parse().ok().with_context(|| format!("`{name}` is not valid"))
    }

    fn list<T: FromStr>(&mut self, name: &str) -> Result<Vec<T>> {
        let items = self.text(name)?.split(',').map(|item| item.parse().ok());
        items.collect::<Option<_>>().with_context(|| format!("`{name}` is not valid"))
    }

    fn optional<T: FromStr>(&mut self, name: &str) -> Result<Option<T>> {
        self.0.contains_key(name).then(|| self.get(name)).transpose()
    }
}

/// The choice whose variant has this name.
fn named<T: Copy + Debug>(name: &str, choices: &[T]) -> Result<T> {
    let found = choices.iter().find(|choice| format!("{choice:?}") == name);
    found.copied().with_context(|| format!("`{name}` is not one of {choices:?}"))
}

fn duration(text: &str) -> Result<Duration> {
    Ok(match text.strip_suffix("ms") {
        Some(millis) => Duration::from_millis(millis.parse()?),
        None => Duration::from_secs(text.strip_suffix('s').context("a unit is missing")?.parse()?),
    })
}
