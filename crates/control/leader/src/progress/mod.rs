//! Measures whether work is getting further, for jobs of every kind and at every stage.

pub mod history;
pub mod recent;
pub mod stall_timer;
pub mod watermark;
