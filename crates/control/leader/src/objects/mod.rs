//! Tables in object storage. The leader has no credentials, so it asks workers to make every
//! request.
//!
//! An attach is a `Listing`. A join into object storage passes a `Preflight` check, runs, has its
//! small files merged while it is `Finishing`, and ends with `Publishing`. `OrphanCleanup` then deletes
//! the objects that it uploaded but did not publish.

mod cleanup;
mod compacting;
mod file_sizes;
mod finishing;
mod hedged_request;
mod indexes;
mod inspection;
mod listing;
mod looks;
mod preview;
mod publishing;
mod rechecking;
mod recording;
mod refreshing;
mod restamping;
mod searches;
mod stamping;
mod turns;

pub(crate) use cleanup::OrphanCleanup;
pub(crate) use file_sizes::Conditions;
pub(crate) use finishing::{Finishing, merging_ahead, seal};
pub(crate) use indexes::Indexes;
pub(crate) use inspection::Preflight;
pub(crate) use listing::Listing;
pub(crate) use looks::{Check, Looks};
pub(crate) use preview::Preview;
pub(crate) use publishing::Publishing;
pub(crate) use rechecking::Rechecking;
pub(crate) use recording::Recording;
pub(crate) use refreshing::{prepare_stage, seal_refresh};
pub(crate) use restamping::Restampings;
pub(crate) use searches::Searches;
pub(crate) use turns::PublishTurns;
