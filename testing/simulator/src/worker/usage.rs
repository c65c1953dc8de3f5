//! What a simulated worker reports of its processors and its disk, measured as a real one does.

use std::collections::BTreeSet;
use std::time::Duration;

use lazyjoin_protocol::session::{Heartbeat, Usage};

use crate::env::STEP;
use crate::host::Hardware;

#[derive(Default)]
pub struct Meter {
    /// The usage since the last heartbeat.
    processors: Usage,
    disk: Usage,
    /// What scans and joins have taken of the disk in this step, and whether they wanted more.
    computed_bytes: f64,
    is_disk_awaited: bool,
    /// Whether a transfer to or from this worker wanted the disk in the last step.
    pub has_transfers: bool,
    /// What reading copies back has taken of the disk in this step, and for which questions since the last heartbeat.
    read_bytes: f64,
    advancing_questions: BTreeSet<u64>,
}

impl Meter {
    /// So many scans and joins have advanced in this step.
    pub fn note_computing(&mut self, threads: usize, hardware: &Hardware) {
        let (speed, processor_speed) =
            (hardware.compute_speed(threads), 1.0 - hardware.condition.processor_loss);
        let used = STEP.mul_f64(threads as f64 * speed);
        // A thread that waits for the disk does not want a processor.
        let wanted = used.div_f64(processor_speed);
        self.processors.work += used.as_micros() as u64;
        self.processors.busy +=
            (wanted / hardware.spec.capacity.scans).max(wanted.saturating_sub(used));
        self.computed_bytes = used.as_secs_f64() * hardware.spec.compute_bytes_per_second;
        self.is_disk_awaited = speed < processor_speed;
    }

    pub fn note_reading(&mut self, question: u64, bytes: f64) {
        self.read_bytes = bytes;
        self.advancing_questions.insert(question);
    }

    /// What the disk has left for transfers in this step.
    pub fn disk_room_bytes(&self, hardware: &Hardware) -> f64 {
        hardware.disk_bytes_per_second() * STEP.as_secs_f64()
            - self.computed_bytes
            - self.read_bytes
    }

    /// Ends a step in which transfers have read and written so many bytes.
    pub fn end_step(&mut self, transferred_bytes: f64, hardware: &Hardware) {
        let bytes = transferred_bytes + std::mem::take(&mut self.computed_bytes);
        self.read_bytes = 0.0;
        self.disk.work += bytes as u64;
        self.disk.busy += match std::mem::take(&mut self.is_disk_awaited) {
            true => STEP,
            false => Duration::from_secs_f64(bytes / hardware.disk_bytes_per_second()),
        };
    }

    /// A heartbeat that has nothing but the usage since the last.
    pub fn take_usage(&mut self) -> Heartbeat {
        let (processors, disk) =
            (std::mem::take(&mut self.processors), std::mem::take(&mut self.disk));
        let advancing_questions =
            std::mem::take(&mut self.advancing_questions).into_iter().collect();
        Heartbeat { processors, disk, advancing_questions, ..Heartbeat::default() }
    }
}
