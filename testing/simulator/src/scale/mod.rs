//! Joins of full size, with *stand-ins* for workers: models that move no rows, but say to the real
//! leader what real workers would, when they would.
//!
//! [`project`] runs them on a virtual clock, [`calibrate`] holds that against real runs, and
//! [`rehearse`] connects them to real coordinators. [`Nights`] projects a refresh, with simpler workers.

mod calibration;
mod crew;
mod fetching;
mod keys;
mod machine;
mod nights;
mod object_storage;
mod projection;
mod rehearsal;
mod resources;
mod setting;
mod sources;
mod stand_in;
mod threads;
mod transfers;

pub use calibration::{Calibration, calibrate};
pub use crew::Planned;
pub use lazyjoin_scenarios::Scenario;
pub use nights::{Night, NightOptions, Nights};
pub use projection::{Projection, plan, project};
pub use rehearsal::{Rehearsal, Rehearsed, rehearse};
pub use setting::{Keys, Setting};
