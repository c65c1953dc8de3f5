//! Answers another coordinator's calls, one at a time on each connection.

use bytes::Bytes;
use lazyjoin_wire::{Connection, WireError};
use openraft::errors::RaftError;

use crate::Machine;
use crate::message::{Call, FRAME_BYTES_MAX, Reply, Request};
use crate::node::Node;
use crate::raft::{Raft, Snapshot, Types};

pub(crate) async fn serve<M: Machine>(
    node: &Node<M>,
    mut connection: Connection,
) -> Result<(), WireError> {
    connection.set_frame_limit(FRAME_BYTES_MAX);
    loop {
        let reply = match connection.recv().await? {
            Request::Status(seating) => {
                if seating.version > node.seats().seating.version {
                    node.adopt(seating.clone()).await;
                }
                match node.seats() {
                    seats if seats.seating == seating => node.status(&seats).map(Reply::Status),
                    seats => Some(Reply::OtherSeats(seats.seating.clone())),
                }
            }
            Request::Welcome { to, seating, charter } => {
                let is_current = node.seats().seating.version == seating;
                (is_current && node.take_welcome(to, charter)).then_some(Reply::Welcomed)
            }
            Request::Raft { to, founder, seating, call } => {
                let attachment = attachment(&mut connection, &call).await?;
                let member = node.member().filter(|_| node.seats().seating.version == seating);
                match member.filter(|it| it.identity == to && it.charter.founder == founder) {
                    Some(member) => answer(&member.raft, call, attachment).await.ok(),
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

async fn answer<M: Machine>(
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
