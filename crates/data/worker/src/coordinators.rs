//! The coordinators that a leader last named, kept in `--data`. A worker calls them as well as
//! those on its command line, which may all have been replaced since.

use std::sync::{Arc, Mutex};
use std::{fs, io};

use lazyjoin_model::Address;

use crate::disk::{Disk, unless_absent};
use crate::pool::lock;

const FILE_NAME: &str = "coordinators";

#[derive(Clone)]
pub struct Coordinators {
    disk: Arc<Disk>,
    named: Arc<Mutex<Vec<Address>>>,
    /// Held across a write, so that an older list never overwrites a newer one.
    writing: Arc<Mutex<()>>,
}

impl Coordinators {
    /// The file has no checksum. A wrong address does no harm, since every coordinator must
    /// authenticate itself. Blocks.
    pub fn load(disk: Arc<Disk>) -> io::Result<Coordinators> {
        let bytes = unless_absent(fs::read(disk.data.join(FILE_NAME)))?.unwrap_or_default();
        let mut text = String::from_utf8_lossy(&bytes);
        let has_port =
            |line: &str| line.rsplit_once(':').is_some_and(|it| it.1.parse::<u16>().is_ok());
        if !text.lines().all(has_port) {
            disk.set_aside(FILE_NAME);
            text = "".into();
        }
        let named = Mutex::new(text.lines().map(|line| Address(line.into())).collect());
        Ok(Coordinators { disk, named: named.into(), writing: Arc::default() })
    }

    pub fn named(&self) -> Vec<Address> {
        lock(&self.named).clone()
    }

    /// Uses the list at once. If it has changed, the returned future saves it for the next start.
    pub fn learn(&self, named: Vec<Address>) -> impl Future<Output = ()> + use<> {
        let has_changed = std::mem::replace(&mut *lock(&self.named), named.clone()) != named;
        let (this, disk) = (self.clone(), self.disk.clone());
        let write = move || {
            let _writing = lock(&this.writing);
            let text: String = this.named().iter().map(|it| format!("{it}\n")).collect();
            this.disk.replace(&this.disk.data.join(FILE_NAME), text.as_bytes())
        };
        async move {
            if has_changed && let Err(error) = disk.file_ops.run(write).await {
                tracing::warn!(%error, "cannot keep the list of coordinators");
            }
        }
    }
}
