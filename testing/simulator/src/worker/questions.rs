//! A simulated worker's answers to the leader's questions.

use lazyjoin_model::{Incarnation, InputContents, InputState, Location};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::session::{
    Answer, Described, DescribedFile, Presence, Question, StoredCopy,
};

use super::store::Store;
use crate::data;
use crate::env::{Environment, Milestone};
use crate::host::{Condition, Hardware, host_at};

pub fn answer(
    question: Question,
    incarnation: Incarnation,
    store: &mut Store,
    hardware: &mut Hardware,
    env: &mut Environment,
) -> Answer {
    let host = hardware.spec.number;
    let answer = match question {
        Question::Describe { job, folder, landmarks, .. } => hardware
            .try_read(env)
            .and_then(|()| describe(&folder, hardware))
            .map(|mut described| {
                let names = described.files.iter().filter_map(|it| {
                    Location::Input(it.path.clone()).name_in_store(job, &it.stats)
                });
                env.history.shown.extend(names.map(|it| (it, host, incarnation)));
                if let Some(earlier) = landmarks {
                    described.sighting =
                        store.landmarks.survey(&folder, earlier, &hardware.disk, host);
                }
                Answer::Described(described)
            }),
        Question::List { folder, .. } => hardware.try_read(env).map(|()| {
            let files = hardware.disk.inputs.iter().filter(|(path, _)| path.starts_with(&folder));
            let sizes = files.map(|(path, file)| (path.clone(), file.content.stats.bytes));
            Answer::Listed(sizes.collect(), input_state(hardware))
        }),
        Question::Locate(paths) => {
            let is_readable = hardware.try_read(env).is_ok();
            let presence = |path| match hardware.disk.inputs.get(path) {
                _ if !is_readable => Presence::Unknown,
                Some(file) => Presence::Present {
                    write_mark: file.state(host).write_mark,
                    bytes: file.content.stats.bytes,
                    inode: file.state(host).inode,
                },
                None => Presence::Absent,
            };
            Ok(Answer::Located(paths.iter().map(presence).collect()))
        }
        Question::Landmarks { folder, paths } => {
            let paths = Vec::from_iter(&paths);
            Ok(Answer::Landmarks(store.landmarks.choose(&folder, &paths, &hardware.disk, host)))
        }
        Question::Ping => Ok(Answer::Pong),
        Question::Probe(mut peers) => {
            let Condition { cut_from, closed_ports, .. } = &hardware.condition;
            let is_cut = |host| cut_from.contains(&host) || closed_ports.contains(&host);
            peers.retain(|(_, address)| is_cut(host_at(address)));
            let unreached = peers.into_iter().map(|(peer, _)| peer).collect();
            Ok(Answer::Probed { disk_fault: hardware.try_write(env).err(), unreached })
        }
        // Every join takes all rows and columns, as this says.
        Question::SizeEstimate(_) => Ok(Answer::SizeEstimated(Default::default())),
        Question::Sample(wanted) => hardware.try_read(env).map(|()| {
            // Half of all joins find a popular key, with up to all of the rows.
            let count = (wanted.seed % 2000).saturating_sub(1000) as u32;
            let repeated = vec![(lazyjoin_model::Fingerprint::of(wanted.seed), count)];
            Answer::Sampled(lazyjoin_model::KeySample {
                rows: 1000,
                null_rows: 0,
                repeated,
                narrow: Default::default(),
            })
        }),
        Question::Inventory(job) => hardware.try_read(env).map(|()| {
            let stored =
                hardware.disk.store.iter().filter(|(id, _)| job.is_none_or(|it| it == id.job));
            let stats = stored.map(|(&id, file)| (id, file.content.stats));
            Answer::Inventory(stats.map(|(id, it)| StoredCopy::new(id, &it)).collect())
        }),
        Question::VerifyOlder(mut segments, _) => {
            let read =
                segments.extract_if(.., |(id, stats)| store.confirm(*id, *stats, hardware, env));
            let read = Vec::from_iter(read.map(|it| (it.0, host, incarnation)));
            env.history.shown.extend(read);
            Ok(Answer::MissingCopies(segments.into_iter().map(|(id, _)| id).collect()))
        }
        Question::Confirm(mut segments) => {
            segments.retain(|&(id, stats)| !store.confirm(id, stats, hardware, env));
            Ok(Answer::MissingCopies(segments.into_iter().map(|(id, _)| id).collect()))
        }
        Question::Verify(mut segments) => {
            segments.retain(|&(id, stats)| {
                store.confirmed.remove(&id);
                let is_sound = store.confirm(id, stats, hardware, env);
                let (history, copy) =
                    (&mut env.history, is_sound.then_some((id, hardware.spec.number)));
                copy.inspect(|&(id, host)| {
                    history.record_read(id, host, hardware.spec.is_reading_timed, env.now)
                });
                history.verified.extend(copy.filter(|it| history.to_verify.contains(it)));
                !is_sound
            });
            Ok(Answer::MissingCopies(segments.into_iter().map(|(id, _)| id).collect()))
        }
        Question::Adopt(mut links) => {
            env.reach(Milestone::LinksAsked(env.history.refreshes.len()));
            hardware.try_write(env).map(|()| {
                links.retain(|&link| !store.adopt(link, hardware, env));
                Answer::MissingCopies(links.into_iter().map(|link| link.to).collect())
            })
        }
        Question::Recut(task) => store
            .recut(&task, hardware, env)
            .map(|it| Answer::Recut { files: vec![it], categories: Default::default() }),
        Question::CountMarks(list) => store.marks(&list, hardware, env).map(Answer::MarksCounted),
        Question::StrikeMarked(task) => store.strike(&task, hardware, env),
        Question::VerifyInputs(files) => {
            let verify = |(path, stats): (String, _)| {
                let read = store.read_at(&Location::Input(path.clone()), stats, hardware, env);
                let copy = read.is_ok().then(|| ((host, path.clone(), stats.checksum), env.now));
                env.history.verified_inputs.extend(copy);
                read.map(|_| hardware.disk.inputs[&path].state(host).write_mark)
            };
            Ok(Answer::InputsVerified(files.into_iter().map(verify).collect()))
        }
        // A real worker keeps this position in a file's name, so it can do that on a full disk.
        Question::Witness(witnessed_position, facts) => hardware.try_read(env).map(|()| {
            hardware.disk.records.witness(facts);
            env.history.record_witnessed(hardware.spec.number, witnessed_position.index);
            hardware.disk.witnessed_position =
                hardware.disk.witnessed_position.max(Some(witnessed_position));
            Answer::Synced
        }),
        Question::StorageRequest(request) => hardware
            .try_read(env)
            .and_then(|()| crate::table::answer(request, env))
            .map(Answer::Storage),
        Question::StoreManifest { job, piece } => hardware.try_write(env).map(|()| {
            let is_last = piece.is_last;
            hardware.disk.records.store(job, piece);
            hardware.disk.manifests.extend(is_last.then_some(job));
            if is_last { Answer::Synced } else { Answer::Appended }
        }),
        Question::Manifests => Ok(Answer::Manifests(
            hardware.disk.manifests.iter().copied().collect(),
            Vec::new(),
            Vec::new(),
        )),
    };
    answer.unwrap_or_else(|fault| Answer::Failed { file: None, fault })
}

fn input_state(hardware: &Hardware) -> InputState {
    let contents = match (hardware.disk.inputs.is_empty(), hardware.disk.has_lost_inputs) {
        (false, _) => InputContents::Occupied,
        (true, true) => InputContents::Empty,
        // It was given no file. No simulated operator would accept an input that may be unmounted.
        (true, false) => InputContents::Emptied,
    };
    InputState::Folder { path: "/input".into(), is_mount_point: true, contents }
}

fn describe(folder: &str, hardware: &Hardware) -> Result<Described, Fault> {
    let (input, is_empty_folder) = (input_state(hardware), hardware.disk.inputs.is_empty());
    let (schemas, files) = (vec![data::schema()], Vec::new());
    let mut described =
        Described { schemas, files, input, is_empty_folder, ..Described::default() };
    for (path, file) in hardware.disk.inputs.iter().filter(|(path, _)| path.starts_with(folder)) {
        if file.is_damaged {
            return Err(Fault::Unreadable("a page fails its checksum".into()));
        }
        described.files.push(DescribedFile {
            path: path.clone(),
            stats: file.content.stats,
            schema_index: 0,
            state: Some(file.state(hardware.spec.number)),
        });
    }
    Ok(described)
}
