//! Every decision of the leading coordinator, for one term, as a pure state machine.
//!
//! Give [`Leader`] each [`Input`] with the time, and then carry out its [`Action`]s. The
//! coordinator does that with sockets and a Raft quorum, and the simulator with a virtual clock.
//! Nothing here outlives the term: the next leader starts from the catalog and from what the
//! workers report.
//!
//! # Layers
//!
//! A part imports only from the layers below its own, and no files import each other in a cycle.
//! `tests/layers.rs` reads this table, and checks both.
//!
//! | Layer | Part | Does |
//! |--:|---|---|
//! | 9 | `leader/` | owns the parts, and routes each input to them |
//! | 8 | `submit/` | plans and logs new jobs |
//! | 8 | `recovery` | logs what `lazyjoin recover` has found |
//! | 7 | `clients/` | answers the requests that start no job |
//! | 7 | `workers/` | follows each worker, from its hello to its retirement |
//! | 7 | `handover` | decides when to transfer the lead |
//! | 6 | `jobs/` | decides which jobs run and at which stage, and runs attaches and loads |
//! | 5 | `join/` | runs one join |
//! | 4 | `objects/` | runs the stages of a job that use object storage |
//! | 4 | `tables/` | verifies, repairs, deletes and authorizes reads of stored files |
//! | 3 | `progress/` | tells slow work from stuck work |
//! | 3 | `leaving` | chooses the files that outlast their place in a replicated table |
//! | 2 | `cluster/` | holds the catalog with its log and witnesses, and the outbox |
//! | 1 | `interface` | defines settings, tickets and actions |
//! | 1 | `limits` | bounds what a client may ask |
//! | 1 | `schemas` | gives attached files one schema |
//!
//! `Leader` owns the state that the parts share. It lends each of them only the fields that it needs,
//! or one of the `cluster::views`, so a signature shows whether a function can log, send or only read.
//!
//! # A join, from submit to commit
//!
//! 1. `submit` samples the two tables, plans the join, and logs the plan.
//! 2. `jobs` starts it, once that entry is in the log and fewer than four other joins are running.
//! 3. `join` passes the workers' events to the scheduler, and turns the scheduler's steps into
//!    orders for workers and entries in the ledger.
//! 4. `join::commit` has the holders confirm their copies, and then the commit is logged.
//! 5. `cluster::log` holds back the client's reply until nothing can undo the commit.
//! 6. `tables` looks after the result's files and its manifest from then on.

mod clients;
mod cluster;
mod handover;
mod interface;
mod jobs;
mod join;
mod leader;
mod leaving;
mod limits;
mod objects;
mod progress;
mod recovery;
mod schemas;
mod submit;
mod tables;
mod workers;

pub use crate::interface::{Action, Settings, Ticket};
pub use crate::leader::{Input, Leader};
pub use crate::limits::check_schemas;
pub use crate::submit::{Analysis, Analyzed, Mode};
