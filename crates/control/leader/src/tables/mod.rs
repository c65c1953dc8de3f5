//! Looks after published tables: their files' copies, their manifests, and who may read them.

pub mod authorization;
pub mod confirmers;
mod input_search;
pub mod keepers;
pub mod late_copies;
pub mod leases;
pub mod left_files;
pub mod maintenance;
mod moves;
mod pace;
mod placement;
mod relinking;
mod repairs;
pub mod rules;
mod salvage;
pub mod showing;
mod table_search;
pub mod temporary;
mod trimming;
