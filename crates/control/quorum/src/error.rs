//! How each call on a quorum can fail.

use std::io;
use std::path::PathBuf;

use lazyjoin_model::{Address, ClusterId};
use serde::{Deserialize, Serialize};

use crate::members::PeerSet;
use crate::message::Status;
use crate::rules::BootstrapObstacle;

const NODES_NAMED_MAX: usize = 10;
const ADVICE_AFTER_LOSS: &str = "if no coordinator has a newer --data, run `lazyjoin \
    recover` to rebuild the catalog from the workers";

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error(
        "a quorum has 1, 3 or 5 coordinators, but this one's address and --peers make {}: {}",
        members.len(), list(members)
    )]
    Size { members: Vec<Address> },
    #[error("cannot use {}: {cause}", path.display())]
    Store { path: PathBuf, cause: io::Error },
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum InitError {
    #[error("waiting for coordinators that are not up yet: {}", list(.0))]
    PeersDown(Vec<Address>),
    #[error("coordinator {peer} cannot take part: {reason}")]
    PeerMisconfigured { peer: Address, reason: String },
    #[error(
        "worker {worker} belongs to cluster {cluster}, whose newest state no coordinator has; \
         {ADVICE_AFTER_LOSS}"
    )]
    WorkerHasNewerState { worker: Address, cluster: ClusterId },
    #[error("{0}")]
    ForeignDisk(String),
    #[error("the quorum has not elected a leader yet; try again")]
    Unsettled,
}

impl InitError {
    /// Whether the same call may succeed a little later.
    pub fn is_transient(&self) -> bool {
        matches!(self, Self::PeersDown(_) | Self::Unsettled)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProposeError {
    /// The command was not applied, and never will be.
    #[error("this coordinator does not lead in that term")]
    NotLeading,
    /// The command was not applied, and never will be.
    #[error("a command of {bytes} bytes is over the limit of {bytes_max}")]
    TooLarge { bytes: usize, bytes_max: usize },
    /// The command may have been applied, or may still be. That is settled once a later term has a
    /// leader.
    #[error("the quorum did not answer, so the command may or may not take effect")]
    OutcomeUnknown,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ConfirmLeadershipError {
    #[error("this coordinator does not lead in that term")]
    NotLeading,
    #[error("a majority of the coordinators did not answer")]
    NoMajority,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RollCallError {
    #[error("this coordinator does not lead")]
    NotLeading,
    #[error(
        "this coordinator's state may be out of date, since too few nodes answer to show that no \
         standby has replaced it; start worker {}. If they are gone for good, run `lazyjoin retire \
         --stopped`, or `lazyjoin retire --force`, which gives up whatever only they have",
        list(workers)
    )]
    Unanswered { workers: Vec<Address> },
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReplaceError {
    #[error(
        "a lone coordinator has no others to approve its replacement; copy its --data to the new one instead"
    )]
    Alone,
    #[error("{0} is not a coordinator; `lazyjoin status` lists them")]
    NotInMembership(Address),
    #[error("{0} is a coordinator already")]
    InMembership(Address),
    #[error("an earlier replacement is unfinished; run that command again first")]
    Unfinished,
    #[error("{new} cannot take part: {reason}")]
    Misconfigured { new: Address, reason: String },
    #[error("no coordinator answers at {0}")]
    Down(Address),
    #[error("too few of the other coordinators are voters to form a majority")]
    TooFewOthers,
    #[error("{0} is catching up")]
    NotVoting(Address),
}

impl ReplaceError {
    /// Whether the same call may succeed a little later.
    pub fn is_transient(&self) -> bool {
        matches!(self, Self::Down(_) | Self::TooFewOthers | Self::NotVoting(_))
    }
}

/// Tells an operator why the `pending` nodes wait, and what to bring back. `may_recover` says whether
/// `lazyjoin recover` would be allowed.
pub(crate) fn explain(
    obstacle: &BootstrapObstacle,
    may_recover: bool,
    members: &PeerSet,
    pending: &[&Status],
) -> String {
    let present = Vec::from_iter(pending.iter().filter_map(|it| members.address_of(it)));
    let successor = pending.iter().find_map(|it| it.report()?.silent_successor.as_ref());
    let absent = members.membership.addresses().filter(|it| !present.contains(it)).chain(successor);
    let start =
        |kind, nodes: &[Address]| (!nodes.is_empty()).then(|| format!("{kind} {}", list(nodes)));
    let coordinators = start("coordinator", &Vec::from_iter(absent.cloned()));
    let remedy = |workers: Option<String>| {
        let nodes = Vec::from_iter(coordinators.iter().cloned().chain(workers)).join(" and ");
        if nodes.is_empty() { nodes } else { format!("; start {nodes}") }
    };
    let advice = if may_recover { format!("; {ADVICE_AFTER_LOSS}") } else { String::new() };
    let logs = Vec::from_iter(pending.iter().filter_map(|it| it.report()?.history.as_ref()));
    let is_foreign_to = |cluster| !logs.is_empty() && logs.iter().all(|log| log.cluster != cluster);
    match obstacle {
        BootstrapObstacle::TooFewCoordinators => {
            format!("too few coordinators are up{}", remedy(None))
        }
        BootstrapObstacle::OtherMembers { at, members } => format!(
            "the --data of coordinator {} belongs to a cluster whose coordinators are {}; correct \
             its --peers, or move that --data aside if it is of the wrong cluster",
            present[*at],
            list(members)
        ),
        BootstrapObstacle::Claimed { at, by } => explain_claim(present[*at], by),
        BootstrapObstacle::SeveralClusters => {
            let disks = pending.iter().filter_map(|it| {
                let cluster = it.report()?.history.as_ref()?.cluster;
                Some(format!("{} has cluster {cluster}", members.address_of(it)?))
            });
            format!(
                "the coordinators' --data belong to different clusters ({}), and nothing shows \
                 which is meant; stop the nodes with the wrong ones, move those aside, and start them again{}",
                Vec::from_iter(disks).join(", "),
                remedy(None)
            )
        }
        BootstrapObstacle::Disputed { worker } => format!(
            "{worker} belongs to another cluster than the coordinators' --data{}. If theirs are the \
             wrong ones, move them aside. If its own is, restart it with an empty --data, or stop it and \
             restart the coordinators",
            remedy(None)
        ),
        BootstrapObstacle::Behind { node, position } if is_foreign_to(position.cluster) => format!(
            "{node} belongs to another cluster than the coordinators' --data; if those are the wrong \
             ones, move them aside{}{advice}",
            remedy(None)
        ),
        BootstrapObstacle::Behind { node, .. } => format!(
            "{node} has seen a newer state than any of these coordinators has{}{advice}",
            remedy(None)
        ),
        BootstrapObstacle::Forked => {
            format!("a disk or a worker has seen a state that the newest log lacks{advice}")
        }
        BootstrapObstacle::Unverified { silent } => {
            let advice = match may_recover {
                true => {
                    ". If they are gone for good, `lazyjoin recover` goes on without them; it \
                         forgets running jobs, and any commit or drop that only they know of"
                }
                false => "",
            };
            format!(
                "the coordinators have restarted or been out of touch, and must hear from more nodes \
                 that their disks are not old{}{advice}",
                remedy(start("worker", silent))
            )
        }
    }
}

pub(crate) fn explain_claim(claimed: &Address, by: &Address) -> String {
    format!(
        "coordinator {claimed} has a seat in the cluster of coordinator {by}, which is not among its \
         --peers; correct its --peers, or stop {by} if that cluster is no longer wanted"
    )
}

fn list(addresses: &[Address]) -> String {
    let named = addresses.iter().take(NODES_NAMED_MAX).map(|address| address.0.clone());
    let rest = addresses.len().saturating_sub(NODES_NAMED_MAX);
    Vec::from_iter(named.chain((rest > 0).then(|| format!("and {rest} more")))).join(", ")
}
