//! The decisions that keep confirmed commits safe, free of I/O so that they can be model-checked.

mod founding;
mod history;
mod retiring;

pub use founding::{
    LISTEN_MIN, Obstacle, Offer, Prospect, WITNESS_PATIENCE, founder, vouchers_needed,
};
pub use history::{Era, History, Position};
pub(crate) use retiring::{Colleague, Guidance, can_elect, era_is_over};

pub fn majority(of: usize) -> usize {
    of / 2 + 1
}
