//! Holders with too much for one question: what they must read before a commit, and what a slow one need not.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lazyjoin_leader::Input;
use lazyjoin_model::*;
use lazyjoin_protocol::client::Request;
use lazyjoin_protocol::session::{Event, Heartbeat, Question, RetainedWork};

use crate::script::{Script, ask, schema, submit};
use crate::trimming::SOUND;
use crate::{confirms, one_file};

const FILES: u64 = 40;
const FILE_BYTES: u64 = 10 * MIB;
const TICK: Duration = Duration::from_millis(100);

/// A load whose files are on workers 0 and 1 of three. Copies take no time.
struct Disks {
    script: Script,
    /// How many ticks each disk takes for a file.
    ticks_per_file: [u64; 3],
    /// The ticks that each open question has had.
    spent: BTreeMap<u64, u64>,
    read: [Vec<(SegmentId, Duration)>; 3],
}

impl Disks {
    fn loading(ticks_per_file: [u64; 3]) -> Disks {
        let mut script = Script::with_two_workers();
        script.connect(2, RetainedWork::default());
        let (spent, read) = Default::default();
        let mut disks = Disks { script, ticks_per_file, spent, read };
        (0..10).for_each(|_| disks.tick());
        disks.script.feed([submit("t", Work::Load { digest: Default::default() })]);
        let job = disks.script.last_job();
        let mut files =
            Vec::from_iter((0..FILES).flat_map(|serial| one_file(SegmentId { job, serial })));
        files.iter_mut().for_each(|file| file.stats.bytes = FILE_BYTES);
        disks.script.feed([ask(Request::Loaded { name: "t".into(), schema: schema(), files })]);
        disks
    }

    fn tick(&mut self) {
        let script = &mut self.script;
        script.now += TICK;
        let copies = script.copying.drain(..);
        let mut events = Vec::from_iter(copies.map(|(to, id)| (to, Event::Copied(id, Ok(())))));
        events.extend((0..3).map(|worker| {
            let advancing_questions = script.questions_of(worker).into();
            (
                WorkerId(worker),
                Event::Heartbeat(Heartbeat { advancing_questions, ..Heartbeat::default() }),
            )
        }));
        script.asked.retain(|asked| {
            let files =
                if let Question::Verify(files) = &asked.question { &files[..] } else { &[] };
            let (disk, spent) =
                (asked.worker.0 as usize, self.spent.entry(asked.number).or_default());
            *spent += 1;
            let is_done = *spent >= files.len() as u64 * self.ticks_per_file[disk];
            if is_done && confirms(&asked.question) {
                self.read[disk].extend(files.iter().map(|it| (it.0, script.now)));
                events.push((asked.worker, Event::Answer(asked.number, SOUND)));
            }
            !is_done
        });
        script.feed(
            events.into_iter().map(|(worker, it)| Input::Event(worker, it)).chain([Input::Tick]),
        );
    }

    /// Returns the holders of each file, and asserts that each has read it.
    fn commit(&mut self) -> BTreeSet<Vec<u32>> {
        let job = self.script.last_job();
        for _ in 0..2000 {
            self.tick();
            if let Some(table) = self.script.leader.catalog().tables().table(job) {
                let holders = |file: &TableFile| {
                    let has_read = |it: &WorkerId| {
                        self.read[it.0 as usize]
                            .iter()
                            .any(|it| file.location == Location::Store(it.0))
                    };
                    assert!(file.holders.iter().all(has_read), "{file:?}");
                    file.holders.iter().map(|it| it.0).collect()
                };
                return table.files.iter().map(holders).collect();
            }
        }
        panic!("the load has not committed");
    }

    /// The age of the holder's oldest reading.
    fn age(&self, disk: usize) -> Duration {
        let last_read_at = BTreeMap::from_iter(self.read[disk].iter().copied());
        self.script.now - last_read_at.into_values().min().unwrap()
    }

    fn files_read(&self) -> [u64; 3] {
        self.read.each_ref().map(|it| it.len() as u64)
    }
}

#[test]
fn disks_that_are_all_slow_read_each_file_once_and_nothing_is_copied() {
    for ticks_per_file in [[1, 1, 1], [20, 20, 20], [20, 21, 1]] {
        let mut disks = Disks::loading(ticks_per_file);
        assert_eq!(disks.commit(), [vec![0, 1]].into());
        assert_eq!(disks.files_read(), [FILES, FILES, 0]);
    }
}

#[test]
fn a_disk_that_ends_its_pass_early_reads_again_only_what_would_lapse_and_delays_nothing() {
    let mut disks = Disks::loading([20, 30, 1]);
    let began_at = disks.script.now;
    assert_eq!(disks.commit(), [vec![0, 1]].into());
    // The passes take 80 s and 120 s.
    let [early, others @ ..] = disks.files_read();
    assert!(early <= FILES * 120 / 80 && others == [FILES, 0]);
    assert!(disks.age(0) <= Duration::from_secs(102));
    assert!(disks.script.now - began_at <= Duration::from_secs(121));
}

#[test]
fn a_slow_disk_keeps_the_files_that_it_has_read_and_the_rest_are_copied() {
    let mut disks = Disks::loading([1, 10, 1]);
    let holders = disks.commit();
    assert!(holders.contains(&vec![0, 1]) && holders.contains(&vec![0, 2]), "{holders:?}");
    assert!(disks.files_read()[1] < FILES / 4);
}

#[test]
fn a_holder_that_restarts_reads_everything_again_and_one_that_reconnects_does_not() {
    for (incarnation, reads_again) in [(1, false), (2, true)] {
        let mut disks = Disks::loading([1, 1, 1]);
        (0..20).for_each(|_| disks.tick());
        let before = disks.files_read()[0];
        assert!(before > 0);
        disks.script.asked.retain(|it| it.worker != WorkerId(0));
        disks.script.connect_as(0, Incarnation(incarnation), RetainedWork::default());
        disks.commit();
        assert_eq!(disks.files_read()[0], FILES + before * u64::from(reads_again));
    }
}

#[test]
fn a_holder_that_has_waited_for_several_passes_reads_everything_again() {
    let mut disks = Disks::loading([1, 10, 1]);
    // With no third worker, nothing can take the place of the slow disk.
    disks.script.feed([Input::SessionEnded(WorkerId(2))]);
    assert_eq!(disks.commit(), [vec![0, 1]].into());
    assert_eq!(disks.files_read()[1..], [FILES, 0]);
    // Its pass takes 4 s, and a reading counts for a quarter of that and 2 s more.
    assert!(disks.age(0) <= Duration::from_secs(7));
}

#[test]
fn a_job_is_not_stuck_while_its_holders_read_for_one_that_asked_earlier() {
    let mut script = Script::with_two_workers();
    for name in ["first", "second"] {
        script.feed([submit(name, Work::Load { digest: Default::default() })]);
        let files = one_file(SegmentId { job: script.last_job(), serial: 0 });
        script.feed([ask(Request::Loaded { name: name.into(), schema: schema(), files })]);
    }
    for _ in 0..1000 {
        script.now += TICK;
        let beats = [0, 1].map(|worker| {
            let reading =
                script.asked.iter().find(|it| it.worker.0 == worker && confirms(&it.question));
            let advancing_questions = reading.map(|it| it.number).into_iter().collect();
            let heartbeat = Heartbeat { advancing_questions, ..Heartbeat::default() };
            Input::Event(WorkerId(worker), Event::Heartbeat(heartbeat))
        });
        script.feed(beats.into_iter().chain([Input::Tick]));
    }
    script.answer_all(confirms, SOUND);
    assert!(script.leader.catalog().tables().named("second").is_some());
}
