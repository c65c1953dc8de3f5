//! The decisions that keep confirmed commits safe across epochs. They do no I/O, so the model check
//! in `tests/model` runs these very functions.

mod bootstrap;
mod epoch_end;
mod history;
mod loss;
mod numbering;
mod open_work;
mod promises;
mod renumbering;
mod roll_call;
mod touch;

pub(crate) use bootstrap::is_vouched_for;
pub use bootstrap::{
    BootstrapDecision, BootstrapObstacle, Evidence, LISTEN_MAX, LISTEN_MIN, LogReport,
    WorkerReport, choose_bootstrapper, may_lend,
};
pub(crate) use epoch_end::{
    LeaderContact, ReachableMember, can_elect, epoch_has_ended, is_replaced,
};
pub use history::{Epoch, LogHistory, LogPosition};
pub use loss::{StateLoss, detect_loss, has_outdated_members};
pub use numbering::number_epoch;
pub use open_work::doubtful_work;
pub use promises::{Round, missing_promises};
pub use renumbering::{remembered, renumbered};
pub use roll_call::{leave_no_rival, missing_witnesses};
pub(crate) use touch::{BACKLOG_TIME, BARE_MAJORITY_WAIT, Heard, Touch, more_than_majority};

pub fn majority(of: usize) -> usize {
    of / 2 + 1
}
