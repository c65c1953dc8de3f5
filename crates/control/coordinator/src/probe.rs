//! Lets the HTTP port in a coordinator's own process read its state, without a connection or a key.

use lazyjoin_protocol::client::{Reply, Request};
use lazyjoin_quorum::MemberState;

use crate::{Node, clients};

#[derive(Clone)]
pub struct Probe(pub(crate) Node);

impl Probe {
    pub fn member_state(&self) -> MemberState {
        self.0.member_state()
    }

    /// Sends a read-only request, which is refused unless this coordinator leads. It waits for no roll
    /// call, since metrics must show an outage.
    pub async fn ask(&self, request: Request) -> Reply {
        assert!(request.is_read_only(), "a probe only looks");
        clients::ask_leader(&self.0, request, None).await
    }
}
