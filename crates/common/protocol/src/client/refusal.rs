//! Why a request did not succeed, and whether it may have had its effect.

use lazyjoin_model::{Address, Failure};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// The request had no effect. Ask the leader, if one is named, or else ask again soon.
    #[error("this coordinator does not lead")]
    NotLeader { leader: Option<Address> },
    /// The request had no effect.
    #[error("the quorum has not been formed; run `lazyjoin init`")]
    NotInitialized,
    /// The request had no effect.
    #[error(
        "the coordinators have lost some or all of the catalog; if none has a newer --data, run \
         `lazyjoin recover`"
    )]
    CatalogLost,
    /// The request cannot go ahead yet, for this reason. Ask again soon.
    #[error("{0}")]
    NotReady(String),
    /// The request may or may not have had its effect. Ask again.
    #[error("the coordinator lost the lead while it handled the request")]
    Interrupted,
    /// The request may have had its effect, but the leader cannot answer for this reason. Ask
    /// again.
    #[error("{0}")]
    Unconfirmed(String),
    #[error("these credentials do not allow that")]
    Forbidden,
    /// The request had no effect. It came on a connection that was about to be ended.
    #[error("this key has been revoked")]
    KeyRevoked,
    /// This copy of the request had no effect. Another that arrives later may have.
    #[error(transparent)]
    Failed(#[from] Failure),
    /// The answer waits for the workers to read a table or a folder. Ask again, for as long as this is
    /// the answer.
    #[error("the workers are still reading the table again")]
    Rereading,
    /// That comparison cannot be finished, or a drop is too old to be judged, for this reason.
    #[error("{0}")]
    Unproven(String),
}
