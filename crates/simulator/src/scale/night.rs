//! The testbed's nights, as what befalls which stand-ins when.

use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;

use super::crew::READER;

const SLOW_PART: f64 = 0.05;
const SLOW_SPEED: f64 = 0.1;
const FLICKERS: u32 = 20;
const FLICKER_PART: f64 = 0.004;
const RACK_WORKERS: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Night {
    Calm,
    SlowIn,
    SlowBoth,
    SlowOut,
    Late,
    Wander,
    Recover,
    Uneven,
    /// Each of the five has a fifth of its rate, even towards the other four.
    Rack,
    /// Twenty times, other links are slow for a moment. The testbed has no such night.
    Flicker,
    Crash,
    Pause,
    Failover,
}

#[derive(Clone, Copy, Debug)]
pub enum Harm {
    /// Inbound and outbound.
    Speeds(usize, [f64; 2]),
    Crash(usize),
    KillLeader,
}

impl Night {
    pub fn name(self) -> String {
        clap::ValueEnum::to_possible_value(&self).expect("none is hidden").get_name().into()
    }

    /// Each with its time as a part of the calm run, the last first. `at` is the time of a harm
    /// that the testbed would draw at random.
    pub(super) fn harms(self, workers: usize, at: f64, random: &mut StdRng) -> Vec<(f64, Harm)> {
        let mut victims = Vec::from_iter((0..workers).filter(|&worker| worker != READER));
        victims.shuffle(random);
        let count = |part: f64| ((workers as f64 * part).round() as usize).max(1);
        let (slow, mut harms) = (&victims[..count(SLOW_PART)], Vec::new());
        let mut set = |at: f64, victims: &[usize], speeds| {
            harms.extend(victims.iter().map(|&victim| (at, Harm::Speeds(victim, speeds))));
        };
        match self {
            Night::Calm => {}
            Night::SlowIn => set(0.0, slow, [SLOW_SPEED, 1.0]),
            Night::SlowBoth => set(0.0, slow, [SLOW_SPEED; 2]),
            Night::SlowOut => set(0.0, slow, [1.0, SLOW_SPEED]),
            Night::Late => set(at, slow, [SLOW_SPEED; 2]),
            Night::Wander => {
                for (fifth, slow) in (0..5).zip(victims.chunks(slow.len())) {
                    set(f64::from(fifth) / 5.0, slow, [SLOW_SPEED, 1.0]);
                    set(if fifth < 4 { f64::from(fifth + 1) / 5.0 } else { 1e3 }, slow, [1.0; 2]);
                }
            }
            Night::Recover => {
                set(0.0, &victims[..count(0.5)], [SLOW_SPEED, 1.0]);
                set(0.25, &victims[..count(0.5)], [1.0; 2]);
            }
            Night::Uneven => {
                for victim in victims[..count(1.0 / 3.0)].chunks(1) {
                    set(0.0, victim, [random.random_range(0.2..0.8); 2]);
                }
            }
            Night::Rack => set(0.0, &victims[..RACK_WORKERS], [1.0 / RACK_WORKERS as f64; 2]),
            Night::Flicker => {
                for (turn, slow) in (1..=FLICKERS).zip(victims.chunks(slow.len())) {
                    let at = f64::from(turn) / f64::from(FLICKERS + 1);
                    set(at, slow, [SLOW_SPEED; 2]);
                    set(at + FLICKER_PART, slow, [1.0; 2]);
                }
            }
            Night::Pause => {
                set(at / 2.0, &victims[..1], [0.0; 2]);
                set(at / 2.0 + 0.5, &victims[..1], [1.0; 2]);
            }
            Night::Crash => harms.push((at, Harm::Crash(victims[0]))),
            Night::Failover => harms.push((at, Harm::KillLeader)),
        }
        harms.sort_by(|a, b| b.0.total_cmp(&a.0));
        harms
    }
}
