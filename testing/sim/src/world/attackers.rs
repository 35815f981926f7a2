//! The driver of each attacker: its devices' links, and its timer.

use hawser_adversary::{Attacker, Keyring, Output, Rate, Setup, Tactic};
use hawser_client::LinkId;
use hawser_mls::rand_core::SeedableRng;
use rand_chacha::ChaCha20Rng;

use super::links::Client;
use super::{Alarm, PhoneStep, Step, World};
use crate::dice::ms;

pub(crate) struct Hostile {
    pub(crate) core: Attacker,
    /// For each of its devices.
    links: Vec<Option<u64>>,
    alarm: Alarm,
    /// It sends and reads nothing more.
    stopped: bool,
}

impl World {
    /// Adds an attacker who is this many people, with this many devices each. Returns its index.
    pub(crate) fn add_attacker(&mut self, people: usize, devices: usize) -> usize {
        let (index, mut keyring) = (self.attackers.len(), Keyring::default());
        let mut rng = ChaCha20Rng::from_seed(self.dice.seed());
        for person in 0..people {
            keyring.enrol(&self.invite(format!("attacker{index}x{person}")), devices, &mut rng);
        }
        self.ledger.hostile.extend(keyring.device_ids());
        let mut victims = Vec::from_iter(self.phones.iter().map(|phone| phone.device.id()));
        self.dice.shuffle(&mut victims);
        let (trust, regions) = (self.authority.trust(), self.shape.layout.regions);
        let core =
            Attacker::new(Setup { keyring, trust, victims, regions, seed: self.dice.seed() });
        let links = vec![None; people * devices];
        self.attackers.push(Hostile { core, links, alarm: Alarm::default(), stopped: false });
        self.drive_attacker(index);
        index
    }

    pub(crate) fn start_attack(&mut self, attacker: usize, tactics: Vec<Tactic>, rate: Rate) {
        for tactic in &tactics {
            self.narrate(format_args!("ATTACK by {attacker}, at {rate:?}: {tactic:?}"));
        }
        let now_ms = self.true_ms();
        self.attackers[attacker].core.attack(tactics, rate, now_ms);
        self.drive_attacker(attacker);
    }

    /// Half of the attackers hang up, and half only fall silent.
    pub(crate) fn stop_attacks(&mut self) {
        self.narrate(format_args!("the attacks end"));
        for attacker in 0..self.attackers.len() {
            self.attackers[attacker].stopped = true;
            let links = std::mem::take(&mut self.attackers[attacker].links);
            if self.dice.one_in(2) {
                links.into_iter().flatten().for_each(|link| self.hang_up(link));
            }
        }
    }

    pub(super) fn step_attacker(&mut self, attacker: usize, step: PhoneStep) {
        let (now, now_ms) = (self.now(), self.true_ms());
        let Hostile { core, links, alarm, stopped } = &mut self.attackers[attacker];
        let owner = |link| links.iter().position(|it| *it == Some(link));
        match step {
            _ if *stopped => return,
            PhoneStep::Wakes if alarm.rings(now) => core.handle_timeout(now_ms),
            PhoneStep::Frame(link, frame) => {
                let Some(device) = owner(link) else { return };
                core.handle_frame(device, frame, now_ms);
            }
            PhoneStep::Reset(link) => {
                let Some(device) = owner(link) else { return };
                links[device] = None;
                self.links.remove(&link);
                core.handle_closed(device);
            }
            PhoneStep::Wakes | PhoneStep::Writes | PhoneStep::Saved => return,
        }
        self.drive_attacker(attacker);
    }

    fn drive_attacker(&mut self, attacker: usize) {
        while let Some(output) = self.attackers[attacker].core.poll_output() {
            match output {
                Output::Dial(device) => {
                    let old = self.attackers[attacker].links[device].take();
                    old.into_iter().for_each(|link| self.hang_up(link));
                    let server = self.configured[self.dice.between(1, self.configured.len()) - 1];
                    let server = self.front(server);
                    let link = self.dial(Client::Hostile(attacker, device), LinkId(0), server);
                    self.attackers[attacker].links[device] = Some(link);
                }
                Output::Send(device, frame) => {
                    if let Some(link) = self.attackers[attacker].links[device] {
                        self.coverage.hit("attack: requests");
                        self.send_frame(link, frame);
                    }
                }
            }
        }
        let due_ms = self.attackers[attacker].core.poll_timeout();
        let at = self.now() + ms(due_ms.saturating_sub(self.true_ms()));
        if self.attackers[attacker].alarm.set(at) {
            self.agenda.add(at, Step::Attacker(attacker, PhoneStep::Wakes));
        }
    }
}
