//! Decides who scans, who joins and who keeps copies.
//!
//! [`Fleet`] is what is known of the workers, and of how fast their links, racks' uplinks, processors
//! and disks are. A [`Schedule`] runs one join on it: events go in, and [`Step`]s come out. Nothing
//! here reads a clock or a socket, and nothing here is trusted: a bad decision costs time, and the
//! ledger keeps the result right.
//!
//! ```text
//!  heartbeats --> fleet, resources --speeds--> forecast --> assigner     gives out tasks
//!                                                 ^    \--> stragglers   takes them back
//!  plan --> state: sizes, passes, senders, -------+     \-> accepted     keeps two copies
//!                  tasks, local_hot, copies <------------------+
//! ```
//!
//! `ARCHITECTURE.md` has the rule that all of them follow.
//!
//! # Layers
//!
//! A part imports only from the layers below its own. `tests/layers.rs` reads this table, and checks that.
//! The files of one folder add methods to one type, and so may import each other.
//!
//! | Layer | Part | Does |
//! |--:|---|---|
//! | 16 | `schedule` | routes each event of one join to the parts |
//! | 15 | `resource_use` | sums up what set the join's pace |
//! | 14 | `report` | says how far the join is, and what it waits for |
//! | 13 | `assigner` | gives out tasks |
//! | 13 | `stragglers` | takes tasks back, or races them |
//! | 13 | `accepted` | keeps two copies of each accepted segment |
//! | 13 | `measuring` | makes the forecast |
//! | 12 | `uplinks` | spares scarce rack uplinks |
//! | 11 | `twins` | has a cover joined twice, in place of a copy |
//! | 10 | `offers` | chooses the tasks of a join that is cut by groups |
//! | 10 | `room` | keeps a worker's tasks within its room for blocks |
//! | 10 | `store` | sizes the tasks whose segments are uploaded |
//! | 10 | `alone` | opens and sizes the tasks of a cluster's only worker |
//! | 9 | `state` | holds the parts below, for one join |
//! | 8 | `plan/` | cuts a join into splits, partitions and tasks |
//! | 8 | `passes/` | divides a join whose runs do not fit |
//! | 8 | `local_hot/` | leaves the rows of popular keys where they are |
//! | 8 | `racks/` | knows which racks hold which splits |
//! | 7 | `senders/` | decides who scans and serves each split |
//! | 7 | `copies` | decides who keeps each second copy |
//! | 6 | `tasks` | holds the open tasks |
//! | 6 | `sizes/` | estimates the bytes of any cover |
//! | 5 | `unassigned` | holds the cells that have no task |
//! | 5 | `ranges` | knows who keeps which slice |
//! | 5 | `forecast` | tells whether work is late |
//! | 4 | `interface` | defines [`View`] and [`Step`] |
//! | 4 | `shares` | gives the speeds that a policy goes by |
//! | 3 | `fleet/` | knows the workers and their health |
//! | 2 | `resources/` | estimates the rates of links, processors, disks and stores |
//! | 1 | `homes` | gives each worker the same classes of a tally every night |
//! | 1 | `cells` | says where a plan's groups and local hot sets lie |
//! | 1 | `costs` | has the formulas that several parts share |
//! | 1 | `by_worker` | maps workers to values |

mod accepted;
mod alone;
mod assigner;
mod by_worker;
mod cells;
mod copies;
mod costs;
mod fleet;
mod forecast;
mod homes;
mod interface;
mod local_hot;
mod measuring;
mod offers;
mod passes;
mod plan;
mod racks;
mod ranges;
mod report;
mod resource_use;
mod resources;
mod room;
mod schedule;
mod senders;
mod shares;
mod sizes;
mod state;
mod store;
mod stragglers;
mod tasks;
mod twins;
mod unassigned;
mod uplinks;

pub use copies::{Copies, RETIRING_FLOWS_PER_LINK};
pub use fleet::Fleet;
pub use interface::{Step, View};
pub use plan::{Draft, Sampled, Survey};
pub use report::some_of;
pub use schedule::Schedule;
pub use shares::Shares;
