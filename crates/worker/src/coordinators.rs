//! The coordinators that a leader last named. They are called as well as those on the command line,
//! which may all have been replaced since it was written.

use std::sync::{Arc, Mutex};

use lazyjoin_model::Address;

use crate::disk::Disk;
use crate::pool::lock;

const FILE_NAME: &str = "coordinators";

#[derive(Clone)]
pub struct Coordinators {
    disk: Arc<Disk>,
    named: Arc<Mutex<Vec<Address>>>,
    /// Held across a write, so that an older list never lands after a newer.
    writing: Arc<Mutex<()>>,
}

impl Coordinators {
    /// A damaged list does no harm, since every coordinator must prove itself. Blocks.
    pub fn load(disk: Arc<Disk>) -> Coordinators {
        let text = std::fs::read_to_string(disk.data.join(FILE_NAME)).unwrap_or_default();
        let named = Mutex::new(text.lines().map(|line| Address(line.into())).collect());
        Coordinators { disk, named: named.into(), writing: Arc::default() }
    }

    pub fn named(&self) -> Vec<Address> {
        lock(&self.named).clone()
    }

    /// Takes note of the list at once. If it is news, the future keeps it for the next start.
    pub fn learn(&self, named: Vec<Address>) -> impl Future<Output = ()> + use<> {
        let is_news = std::mem::replace(&mut *lock(&self.named), named.clone()) != named;
        let (this, disk) = (self.clone(), self.disk.clone());
        let write = move || {
            let _writing = lock(&this.writing);
            let text: String = this.named().iter().map(|it| format!("{it}\n")).collect();
            this.disk.replace(&this.disk.data.join(FILE_NAME), text.as_bytes())
        };
        async move {
            if is_news && let Err(error) = disk.chores.run(write).await {
                tracing::warn!(%error, "cannot keep the list of coordinators");
            }
        }
    }
}
