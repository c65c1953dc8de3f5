//! Coordinator format 3, as release 0.1 (7819989) wrote it.
//!
//! Its log entries cannot be translated one by one. The log also has the commands that were denied,
//! and today's catalog would judge some of them differently. So the log is replayed under the rules of
//! 0.1, and only the state that results is translated.
//!
//! ```text
//! snapshot + log --replay--> Catalog --translate--> format_4::Catalog
//! ```
//!
//! All of this is frozen. Where format 4 kept a type's bytes, that type is used here too.

mod ledger;
mod replay;
mod requests;
mod translate;
mod types;

use crate::migration::exactly;
use crate::{StoredError, format_4};

const FORMAT: u8 = 3;

/// The state after all of these entries, in the cluster that has this id.
pub(crate) fn catalog<'a>(
    snapshot: &[u8],
    entries: impl IntoIterator<Item = &'a [u8]>,
    cluster: format_4::ClusterId,
) -> Result<format_4::Catalog, StoredError> {
    let mut catalog: types::Catalog = exactly(FORMAT, snapshot)?;
    for entry in entries {
        catalog.apply_batch(exactly(FORMAT, entry)?);
    }
    Ok(translate::catalog(catalog, cluster))
}
