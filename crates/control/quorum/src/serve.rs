//! Answers another coordinator's calls, one at a time on each connection.

use bytes::Bytes;
use lazyjoin_wire::{Connection, WireError};
use openraft::errors::RaftError;

use crate::StateMachine;
use crate::message::{Call, FRAME_BYTES_MAX, Reply, Request};
use crate::raft::{Raft, Snapshot, Types};
use crate::supervisor::Supervisor;

pub(crate) async fn serve<M: StateMachine>(
    supervisor: &Supervisor<M>,
    mut connection: Connection,
) -> Result<(), WireError> {
    connection.set_frame_limit(FRAME_BYTES_MAX);
    loop {
        let reply = match connection.recv().await? {
            Request::Status(membership) => {
                if membership.version > supervisor.members().membership.version {
                    supervisor.adopt_from_peer(membership.clone()).await;
                }
                match supervisor.members() {
                    members if members.membership == membership => {
                        supervisor.status(&members).map(|it| Reply::Status(it.into()))
                    }
                    members => Some(Reply::OtherMembership(members.membership.clone())),
                }
            }
            Request::Identity => {
                let address = supervisor.membership.address().clone();
                Some(Reply::Identity(address, supervisor.cluster_on_disk()))
            }
            Request::Given => Some(Reply::Given(supervisor.membership.given.clone())),
            Request::Applied => Some(Reply::Applied(supervisor.applied())),
            Request::Claim(address) => {
                supervisor.note_claim(address);
                None
            }
            Request::Reverse(address) => {
                if let Some(peer) = supervisor.members().peers().find(|it| it.address == address) {
                    peer.keep(connection);
                }
                return Ok(());
            }
            Request::Log { of, offset } => match supervisor.loan_of(of) {
                Some(loan) => loan.piece(offset).await.map(Reply::Log),
                None => None,
            },
            Request::Invite { to, membership, epoch_info } => {
                let is_current = supervisor.members().membership.version == membership;
                (is_current && supervisor.accept_invitation(to, epoch_info))
                    .then_some(Reply::Invited)
            }
            Request::Raft { to, bootstrapper, membership, call } => {
                let attachment = attachment(&mut connection, &call).await?;
                let raft_node = supervisor
                    .raft_node()
                    .filter(|_| supervisor.members().membership.version == membership);
                match raft_node
                    .filter(|it| it.node_id == to && it.epoch_info.bootstrapper == bootstrapper)
                {
                    Some(raft_node) => answer(&raft_node.raft, call, attachment).await.ok(),
                    None => None,
                }
            }
        };
        connection.send(&reply.unwrap_or(Reply::Absent)).await?;
    }
}

async fn attachment(connection: &mut Connection, call: &Call) -> Result<Bytes, WireError> {
    let mut attachment = Vec::new();
    while matches!(call, Call::Snapshot { bytes, .. } if attachment.len() < *bytes) {
        attachment.extend_from_slice(&connection.recv_bytes().await?);
    }
    Ok(attachment.into())
}

async fn answer<M: StateMachine>(
    raft: &Raft<M>,
    call: Call,
    attachment: Bytes,
) -> Result<Reply, RaftError<Types>> {
    Ok(match call {
        Call::Append(request) => Reply::Appended(raft.append_entries(request).await?.into()),
        Call::Vote(request) => Reply::Voted(raft.vote(request).await?),
        Call::PreVote(request) => Reply::Voted(raft.pre_vote(request).await?),
        Call::Transfer(request) => Reply::Transferred(raft.handle_transfer_leader(request).await?),
        Call::Snapshot { vote, meta, .. } => {
            let snapshot = Snapshot { meta, snapshot: attachment };
            Reply::Installed(raft.install_full_snapshot(vote, snapshot).await?)
        }
    })
}
