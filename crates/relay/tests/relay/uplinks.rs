//! How an edge with many devices looks for a relay, among 14 of its own region and 13 of each other.

use std::collections::VecDeque;
use std::iter::from_fn;
use std::time::{Duration, Instant};

use hawser_protocol::VERSION;
use hawser_protocol::wire::{Relay, Stalled};
use hawser_relay::edge::{Action, EdgeId, Feeder, Identity, Uplink};
use hawser_relay::link::Update;
use hawser_relay::node::Load;

use crate::edges::EDGE;

const ALL_STALLED: Stalled = Stalled { dial_every_ms: 60_000 };
/// Three round trips to the farthest region, and a little more.
const DIAL_ABROAD: Duration = Duration::from_millis(600);

/// How a relay behaves.
#[derive(Clone, Copy, PartialEq)]
enum State {
    Serving,
    Silent,
    Stalled(Stalled),
}

/// With the state that it last told the edge of.
type RelayEnd = (Feeder, EdgeId, State);

struct Scene {
    now: Instant,
    relays: Vec<Relay>,
    uplink: Uplink,
    /// The relay that was last dialled, when it will have answered, and its end of the link once it has.
    link: Option<(usize, Instant, Option<RelayEnd>)>,
    /// What the devices have been told.
    told: VecDeque<Stalled>,
    moves: usize,
}

impl Scene {
    fn new() -> Self {
        let relay = |number: u32| Relay {
            name: number.to_string(),
            region: number.saturating_sub(1) / 13,
            address: format!("relay{number}:443"),
            retired: false,
        };
        let (relays, now) = (Vec::from_iter((0..40).map(relay)), Instant::now());
        let identity = Identity { name: EDGE.into(), region: 0, address: "e".into(), gateways: 1 };
        let uplink = Uplink::new(now, identity, relays.iter().map(|it| it.name.clone()).collect());
        let mut scene = Self { now, relays, uplink, link: None, told: VecDeque::new(), moves: 0 };
        scene.run(20_000, |_| State::Serving);
        assert_eq!((scene.uplink.relay(), std::mem::take(&mut scene.moves)), (Some("0"), 1));
        scene
    }

    fn run(&mut self, time_ms: u64, state: impl Fn(&Relay) -> State) {
        for _ in 0..time_ms / 5 {
            self.now += Duration::from_millis(5);
            self.uplink.handle_load(Load { devices: 9000, limit: 18_000, delay: Duration::ZERO });
            self.uplink.handle_timeout(self.now);
            if let Some(action) = self.uplink.poll_action() {
                let Action::Dial(name) = action else { continue };
                let number: usize = name.parse().unwrap();
                let wait = DIAL_ABROAD * self.relays[number].region.min(1);
                self.link = Some((number, self.now + wait, None));
            }
            self.exchange(&state);
            for update in from_fn(|| self.uplink.poll_update()) {
                match update {
                    Update::Stalled(notice) => self.told.extend(notice),
                    Update::NewRelay => self.moves += 1,
                    _ => {}
                }
            }
        }
    }

    fn exchange(&mut self, state: impl Fn(&Relay) -> State) {
        let Some((number, answers, end)) = &mut self.link else { return };
        let (state, now) = (state(&self.relays[*number]), self.now);
        let standing = match state {
            _ if now < *answers => return,
            State::Silent => return,
            State::Serving => Update::Serving(true),
            State::Stalled(notice) => Update::Stalled(Some(notice)),
        };
        let (feeder, edge, said) = end.get_or_insert_with(|| {
            let mut feeder = Feeder::new(now, [0; 32]);
            feeder.handle_update(now, &Update::Relays(self.relays[..].into()));
            feeder.handle_update(now, &standing);
            let edge = feeder.open(now, EDGE, VERSION);
            (feeder, edge, state)
        });
        if std::mem::replace(said, state) != state {
            feeder.handle_update(now, &standing);
        }
        from_fn(|| self.uplink.poll_frame()).for_each(|it| feeder.handle_frame(now, *edge, &it));
        from_fn(|| feeder.poll_frame(*edge)).for_each(|it| self.uplink.handle_frame(now, &it));
    }
}

/// Bug XP34.
#[test]
fn an_edge_whose_region_loses_every_relay_finds_one_abroad_and_keeps_its_devices() {
    let mut scene = Scene::new();
    scene.run(3000, |it| if it.region == 0 { State::Silent } else { State::Serving });
    assert_eq!((scene.uplink.relay(), scene.told.pop_front()), (Some("14"), None));
}

#[test]
fn an_edge_that_is_cut_off_sends_its_devices_away_no_faster_than_relays_can_greet_them() {
    let mut scene = Scene::new();
    scene.run(5500, |_| State::Silent);
    assert_eq!(scene.told, [Stalled { dial_every_ms: 3250 }]);
}

/// Bug XP34.
#[test]
fn an_edge_keeps_its_devices_for_as_long_as_the_relays_say_that_all_are_stalled() {
    let mut scene = Scene::new();
    scene
        .run(60_000, |it| if it.name == "0" { State::Silent } else { State::Stalled(ALL_STALLED) });
    assert_eq!(std::mem::take(&mut scene.told), [ALL_STALLED]);
    scene.run(5000, |_| State::Silent);
    assert_eq!(scene.told, [Stalled { dial_every_ms: 3250 }]);
}

/// Bug XP34. Each move has 9,000 devices greet again, on a relay that is late already.
#[test]
fn an_edge_stops_moving_among_relays_that_all_keep_pausing() {
    let mut scene = Scene::new();
    for _ in 0..30 {
        scene.run(2500, |_| State::Silent);
        scene.run(1500, |_| State::Serving);
    }
    assert!(scene.moves <= 12, "{} moves in two minutes", scene.moves);
}
