//! The addresses of the coordinators that form the quorum.

use serde::{Deserialize, Serialize};

use crate::{Address, ClusterId};

/// Version 0 is the coordinators' `--peers`. Each later version is logged, and vacates one index, fills
/// the vacancy, or repeats the list after a recovery.
/// So any majorities of two successive versions share a coordinator.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Membership {
    pub version: u64,
    /// The cluster that logged it. Version 0 has none.
    pub cluster: Option<ClusterId>,
    /// Its length never changes. `None` is the vacancy that exists in the middle of a replacement.
    pub members: Vec<Option<Address>>,
}

impl Membership {
    pub fn index_of(&self, address: &Address) -> Option<usize> {
        self.members.iter().position(|member| member.as_ref() == Some(address))
    }

    pub fn vacancy(&self) -> Option<usize> {
        self.members.iter().position(Option::is_none)
    }

    pub fn addresses(&self) -> impl Iterator<Item = &Address> {
        self.members.iter().flatten()
    }

    /// The next version, which has `address` at the index `member`.
    pub fn with(&self, cluster: ClusterId, member: usize, address: Option<Address>) -> Membership {
        let mut members = self.members.clone();
        members[member] = address;
        Membership { version: self.version + 1, cluster: Some(cluster), members }
    }
}
