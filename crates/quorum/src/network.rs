//! openraft's outgoing calls.

use std::sync::Arc;

use bytes::Bytes;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{EmptyNode, RaftNetworkFactory, RaftNetworkV2};
use tokio::sync::watch;

use crate::message::{Call, Reply, Request};
use crate::peer::{CallError, Peer};
use crate::raft::{Snapshot, Types, Vote};
use crate::seats::{Identity, Seats};

#[derive(Clone)]
pub(crate) struct Network {
    pub seats: watch::Receiver<Arc<Seats>>,
    pub from: Identity,
    pub founder: Identity,
}

pub(crate) struct Link {
    network: Network,
    to: Identity,
}

type Answer<T> = Result<T, RPCError<Types>>;

impl RaftNetworkFactory<Types> for Network {
    type Network = Link;

    async fn new_client(&mut self, to: Identity, _: &EmptyNode) -> Link {
        Link { network: self.clone(), to }
    }
}

impl Link {
    fn seats(&self) -> Arc<Seats> {
        self.network.seats.borrow().clone()
    }

    async fn call(&self, call: Call, attachment: &[u8]) -> Result<Reply, Unreachable<Types>> {
        let (Network { from, founder, .. }, seats) = (&self.network, self.seats());
        let peer = seats.peer(self.to.seat()).filter(|_| seats.own == Some(from.seat()));
        let (peer, seating) = (peer.ok_or_else(absent)?, seats.seating.version);
        let request = Request::Raft { to: self.to, founder: *founder, seating, call };
        peer.call(&request, attachment).await.map_err(|error| Unreachable::new(&error))
    }

    async fn canvass(&self, call: Call) -> Answer<VoteResponse<Types>> {
        let Reply::Voted(response) = self.call(call, &[]).await? else { Err(absent())? };
        Ok(response)
    }
}

impl RaftNetworkV2<Types> for Link {
    type SnapshotData = Bytes;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Answer<AppendResult<Types>> {
        let reply = self.call(Call::Append(request), &[]).await?;
        let Reply::Appended(appended) = reply else { Err(absent())? };
        Ok(appended.into())
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Answer<VoteResponse<Types>> {
        self.canvass(Call::Vote(request)).await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Answer<VoteResponse<Types>> {
        self.canvass(Call::PreVote(request)).await
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Answer<TransferLeaderResponse<Types>> {
        let reply = self.call(Call::Transfer(request), &[]).await?;
        let Reply::Transferred(response) = reply else { Err(absent())? };
        Ok(response)
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        Snapshot { meta, snapshot }: Snapshot,
        cancelled: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        // A dead identity is offered the snapshot again and again, so ask before sending it all.
        let status = self.seats().peer(self.to.seat()).and_then(Peer::status);
        if status.is_none_or(|status| status.identity != self.to) {
            Err(absent())?;
        }
        let call = Call::Snapshot { vote, meta, bytes: snapshot.len() };
        let reply = tokio::select! {
            reply = self.call(call, &snapshot) => reply?,
            closed = cancelled => Err(closed)?,
        };
        let Reply::Installed(response) = reply else { Err(absent())? };
        Ok(response)
    }
}

fn absent() -> Unreachable<Types> {
    Unreachable::new(&CallError::Absent)
}
