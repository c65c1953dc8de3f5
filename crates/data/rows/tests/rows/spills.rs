//! Each step that holds rows spills them, and then notices a cancellation or a faulty disk.

use std::io::{self, Write};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use lazyjoin_rows::{ExecContext, JoinError, Scratch, join};

use crate::pipeline::context;
use crate::plain::holding_jobs;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    Cancel,
    FullDisk,
    FlippedBit,
}

struct Faulty(Vec<u8>, Fault, Arc<AtomicBool>);

impl Write for Faulty {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.1 == Fault::FullDisk {
            Err(io::ErrorKind::StorageFull.into())
        } else {
            self.0.write(bytes)
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Scratch for Faulty {
    fn read_range(&self, range: Range<u64>) -> io::Result<Vec<u8>> {
        let mut bytes = self.0.read_range(range)?;
        self.2.store(self.1 == Fault::Cancel, Ordering::Relaxed);
        bytes[0] ^= u8::from(self.1 == Fault::FlippedBit);
        Ok(bytes)
    }
}

#[test]
fn a_fault_while_rows_are_spilled_ends_the_task_with_its_own_error() {
    for (name, job) in holding_jobs(3000, 4000) {
        let input = job.input(job.extent().whole()).unwrap();
        for fault in [Fault::Cancel, Fault::FullDisk, Fault::FlippedBit] {
            let cancelled = Arc::<AtomicBool>::default();
            let scratch =
                || Box::new(Faulty(Vec::new(), fault, cancelled.clone())) as Box<dyn Scratch>;
            let context = ExecContext { cancelled: &cancelled, ..context(job.memory_bytes) };
            match (fault, join(&job.resolved, input.clone(), context, io::sink(), &scratch).err()) {
                (Fault::Cancel, Some(JoinError::Cancelled))
                | (Fault::FullDisk, Some(JoinError::Write(_)))
                | (Fault::FlippedBit, Some(JoinError::Read(_))) => {}
                outcome => panic!("{name}: {outcome:?}"),
            }
        }
    }
}
