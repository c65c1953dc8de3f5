//! A look at a coordinator from inside its own process, for whoever monitors it.

use lazyjoin_protocol::client::{Reply, Request};
use lazyjoin_quorum::Standing;

use crate::{Node, clients};

#[derive(Clone)]
pub struct Probe(pub(crate) Node);

impl Probe {
    pub fn standing(&self) -> Standing {
        self.0.standing()
    }

    /// Refused unless this coordinator leads.
    pub async fn ask(&self, request: Request) -> Reply {
        assert!(request.is_read_only(), "a probe only looks");
        clients::ask_leader(&self.0, request).await
    }
}
