//! How hard the blocks of a pull are compressed.

use serde::{Deserialize, Serialize};

/// What a receiver asks for. It can decode both levels, and a sender may always answer densely.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum BlockLevel {
    /// The fewest bytes, for a link that is slower than the processors.
    #[default]
    Dense,
    /// The least work. The rows of one block may take so much memory once they are decoded.
    Light { decoded_bytes_max: u32 },
}
