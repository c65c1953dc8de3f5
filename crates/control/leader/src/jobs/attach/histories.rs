//! Logs what the workers' inputs have been, against which an attach holds what it finds.

use lazyjoin_catalog::{Catalog, Version, WorkerCommand};
use lazyjoin_model::{InputChange, InputContents, InputHistory, InputState, Location, WorkerId};

use crate::cluster::log::Log;

pub(crate) fn note_input_state(worker: WorkerId, state: &InputState, log: &mut Log) {
    let mut history = log.catalog().inputs().history(worker);
    if let InputState::Folder { ref path, is_mount_point, contents } = *state
        && log.catalog().inputs().is_seen_by_names(worker)
    {
        // Its folders may be all that the earlier release has ever seen there, unless a table shows otherwise.
        let as_seen = InputState::Folder {
            path: path.clone(),
            is_mount_point,
            contents: InputContents::Occupied,
        };
        if contents == InputContents::BareFolders
            && history.fault(&as_seen).is_none()
            && !has_attached_files(worker, log.catalog())
        {
            history = history.without_files();
        }
        set_history(worker, history.clone(), log);
        log.must_apply(WorkerCommand::Input(InputChange::LookedInto(worker)));
    }
    set_history(worker, history.including(state), log);
}

pub(crate) fn set_history(worker: WorkerId, history: InputHistory, log: &mut Log) {
    if log.catalog().inputs().history(worker) != history {
        log.must_apply(WorkerCommand::Input(InputChange::History(worker, history)));
    }
}

fn has_attached_files(worker: WorkerId, catalog: &Catalog) -> bool {
    catalog.tables().versions().any(|Version { table, replicas, .. }| {
        let mut attached =
            table.files.iter().filter(|it| matches!(it.location, Location::Input(_)));
        attached.any(|file| {
            replicas.as_ref().map_or(&file.holders, |it| &it.of(file).owners).contains(&worker)
        })
    })
}
