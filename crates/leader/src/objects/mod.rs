//! Tables in S3. Workers do all that is done there, with their own credentials.

mod courier;
mod listing;
mod publishing;
mod survey;
mod tidying;

pub(crate) use listing::Listing;
pub(crate) use publishing::Publishing;
pub(crate) use survey::{Survey, Vetting};
pub(crate) use tidying::Tidying;
