//! Tables in S3. Workers do all that is done there, with their own credentials.

mod courier;
mod inspection;
mod listing;
mod preview;
mod publishing;
mod tidying;

pub(crate) use inspection::{Inspection, Vetting};
pub(crate) use listing::Listing;
pub(crate) use preview::Preview;
pub(crate) use publishing::Publishing;
pub(crate) use tidying::Tidying;
