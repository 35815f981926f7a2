//! A model in which each relay's delay follows from its devices, and news takes a review to arrive.

use rand::rngs::ChaCha12Rng;
use rand::{RngExt, SeedableRng};

use super::*;

mod edges;

const REVIEW: Duration = Duration::from_millis(250);
const DISTANCE_MS: u32 = 80;

struct Model {
    now: Instant,
    regions: Vec<u32>,
    /// The rest are edges.
    relays: usize,
    draining: Option<usize>,
    limit: usize,
    devices: Vec<usize>,
    delays_ms: Vec<f64>,
    nodes: Vec<Balance>,
    /// From where to where, for each of the last reviews.
    moving: Vec<Vec<(usize, usize)>>,
    moved: usize,
    /// A delay is seen multiplied or divided by up to this, afresh every second.
    noise: f64,
    rng: ChaCha12Rng,
}

impl Model {
    fn new(regions: &[&[usize]], limit: usize) -> Self {
        let devices = regions.concat();
        Self {
            now: Instant::now(),
            regions: regions.iter().zip(0..).flat_map(|(it, id)| vec![id; it.len()]).collect(),
            relays: devices.len(),
            draining: None,
            limit,
            nodes: devices.iter().map(|_| Balance::default()).collect(),
            delays_ms: vec![0.0; devices.len()],
            devices,
            moving: vec![Vec::new(); 3],
            moved: 0,
            noise: 1.0,
            rng: ChaCha12Rng::seed_from_u64(1),
        }
    }

    fn hears(&self, listener: usize, from: usize) -> bool {
        listener != from && (from < self.relays || self.regions[listener] == self.regions[from])
    }

    fn sites(&self, of: usize) -> Vec<Site> {
        let site = |(at, &region): (usize, &u32)| Site {
            name: at.to_string(),
            region,
            distance_ms: (region != self.regions[of]).then_some(DISTANCE_MS),
            address: (at >= self.relays).then(String::new),
        };
        self.regions.iter().enumerate().filter(|(at, _)| self.hears(of, *at)).map(site).collect()
    }

    /// Takes each relay's delay with so many devices. Returns how many devices moved.
    fn play(&mut self, seconds: u32, delay_ms: impl Fn(usize, f64) -> f64) -> usize {
        for _ in 0..seconds {
            let noise = |_| self.noise.powf(self.rng.random_range(-1.0..=1.0));
            let noise = Vec::from_iter((0..self.nodes.len()).map(noise));
            (0..4).for_each(|_| self.review(&delay_ms, &noise));
        }
        std::mem::take(&mut self.moved)
    }

    fn review(&mut self, delay_ms: impl Fn(usize, f64) -> f64, noise: &[f64]) {
        self.now += REVIEW;
        let (mut moves, mut reports) = (Vec::new(), Vec::new());
        for (at, &devices) in self.devices.iter().enumerate() {
            self.delays_ms[at] = delay_ms(at, devices as f64);
            let delay = Duration::from_secs_f64(self.delays_ms[at] * noise[at] / 1000.0);
            self.nodes[at].observe(Load { devices, limit: self.limit, delay });
            let is_draining = self.draining == Some(at);
            let Some(own) = self.nodes[at].review(self.now, !is_draining) else { continue };
            let advise = if is_draining { Balance::advise_draining } else { Balance::advise };
            reports.push((at, own));
            for to in advise(&self.nodes[at], self.now, &self.sites(at)).destinations {
                let count = (to.referrals + self.rng.random::<f64>()) as usize;
                moves.extend(std::iter::repeat_n((at, to.relay.parse().unwrap()), count));
            }
        }
        for (from, report) in reports {
            for at in Vec::from_iter((0..self.nodes.len()).filter(|at| self.hears(*at, from))) {
                self.nodes[at].hear(self.now, &from.to_string(), report);
            }
        }
        self.moving.push(moves);
        for (from, to) in self.moving.remove(0) {
            if self.devices[from] > 0 {
                (self.devices[from], self.moved) = (self.devices[from] - 1, self.moved + 1);
                self.devices[to] += 1;
                assert!(self.devices[to] <= self.limit, "a device was sent to a full relay");
            }
        }
    }

    fn p99_ms(&self) -> f64 {
        let each = self.delays_ms.iter().zip(&self.devices);
        let mut all = Vec::from_iter(each.flat_map(|(ms, count)| std::iter::repeat_n(*ms, *count)));
        let place = all.len() * 99 / 100;
        *all.select_nth_unstable_by(place, f64::total_cmp).1
    }
}

/// The peak: forty relays, of which the largest region's are 89% full.
fn peak() -> Model {
    Model { noise: 1.6, ..Model::new(&[&[17_100; 14], &[15_000; 13], &[12_700; 13]], 19_200) }
}

#[test]
fn at_the_peak_relays_with_a_quarter_of_the_writes_give_up_only_what_evens_things_out() {
    let writes = |relay| [7000.0, 28_000.0, 28_000.0, 28_000.0, 45_000.0][relay % 5];
    let delay_ms = |relay: usize, devices| 1000.0 * devices / writes(relay);
    let mut model = peak();
    assert!(model.play(1, delay_ms) == 0 && model.p99_ms() > 2400.0);
    let moved = model.play(30, delay_ms);
    println!("{moved} {} {:?}", model.p99_ms(), model.devices);
    // To even out the delays, the eight slowest alone would give up 90,800 of their 121,700 devices.
    assert!(model.p99_ms() < 1200.0 && moved < 90_000, "{} ms, {moved} moved", model.p99_ms());
    model.play(60, delay_ms);
    let moved = model.play(60, delay_ms);
    println!("{moved} {} {:?}", model.p99_ms(), model.devices);
    assert!(model.p99_ms() < 1000.0 && moved / 60 / 40 < 15, "{} ms, {moved}", model.p99_ms());
}

/// Bug SL4. All three are in the fullest region, and every other relay's delay grows with the
/// square of its devices.
#[test]
fn at_the_peak_three_relays_that_are_seconds_late_shed_their_devices_and_topple_no_other() {
    let mut model = Model { limit: 50_000, ..peak() };
    let healthy = |_, devices: f64| 250.0 * (devices / 15_000.0).powi(2);
    model.play(5, healthy);
    let delay_ms = |relay, devices| if relay < 3 { devices / 4.0 } else { healthy(relay, devices) };
    let course = Vec::from_iter((0..30).map(|_| {
        model.play(1, delay_ms);
        (model.p99_ms() as u32, model.delays_ms[3..].iter().copied().fold(0.0, f64::max) as u32)
    }));
    println!("{course:?}");
    assert!(course[8..].iter().all(|(p99_ms, _)| *p99_ms < 1000), "{course:?}");
    assert!(course.iter().all(|(_, others_ms)| *others_ms < 600), "{course:?}");
}

#[test]
fn a_late_relay_has_recovered_only_ten_seconds_after_it_last_was() {
    let mut model = Model::new(&[&[4000; 3]], 10_000);
    let states = [(3, 400.0), (3, 900.0), (9, 10.0), (3, 10.0)].map(|(seconds, delay_ms)| {
        model.play(seconds, |relay, _| if relay == 0 { delay_ms } else { 10.0 });
        model.nodes[0].is_recovering(model.now)
    });
    assert_eq!(states, [false, true, true, false]);
}

#[test]
fn nobody_moves_when_all_are_equally_late_or_differ_by_chance() {
    assert_eq!(Model { noise: 1.0, ..peak() }.play(60, |_, devices| devices / 10.0), 0);
    assert_eq!(Model::new(&[&[4300, 4000, 3700]], 10_000).play(60, |_, _| 5.0), 0);
    let moved = peak().play(60, |_, devices| devices / 10.0);
    assert!(moved / 60 / 40 < 15, "noise moved {moved}");
}

/// The first relay's devices after each second of five minutes. A relay's delay is 30 ms at its
/// `capacity`, and grows with the square.
fn course(devices: &[usize], capacity: &[f64]) -> Vec<usize> {
    let mut model = Model::new(&[devices], 10_000);
    let second = |_| {
        model.play(1, |relay, devices| 30.0 * (devices / capacity[relay]).powi(2));
        model.devices[0]
    };
    (0..300).map(second).collect()
}

#[test]
fn a_relay_that_is_far_later_than_the_rest_loses_devices_and_after_twenty_seconds_none_moves() {
    for capacity in [&[1e3, 2e4, 2e4, 2e4][..], &[400.0, 2e3, 2e3, 2e3, 2e3]] {
        let course = course(&vec![4000; capacity.len()], capacity);
        assert!((817..1300).contains(&course[20]), "{course:?}");
        assert!(course[20..].iter().all(|it| *it == course[20]), "{course:?}");
    }
}

#[test]
fn among_relays_that_are_all_late_devices_move_one_way_and_then_no_more() {
    let course = course(&[9000, 4000, 3000], &[1e3; 3]);
    assert!(course.is_sorted_by(|before, after| after <= before), "{course:?}");
    assert!(course[45] == course[299] && (5334..7000).contains(&course[45]), "{course:?}");
}

/// Bug N612.
#[test]
fn among_relays_that_are_all_late_none_moves_after_twenty_seconds() {
    let course = course(&[9000, 4000, 3000], &[1e3; 3]);
    assert_eq!(course[20], course[299], "devices still move");
}

#[test]
fn a_starved_relay_gives_up_its_devices_in_ten_seconds_and_has_them_back_once_it_recovers() {
    let mut model = Model::new(&[&[4000; 3], &[4000; 3], &[4000; 2]], 10_000);
    model.play(2, |_, _| 10.0);
    let starved = |relay, _| if relay == 0 { 200.0 } else { 10.0 };
    model.play(10, starved);
    assert!(model.p99_ms() < 100.0, "{:?}", model.devices);
    model.play(60, starved);
    assert_eq!(model.play(60, starved), 0);
    model.play(12, |_, _| 10.0);
    assert!(model.devices[0] > 3000, "{:?}", model.devices);
}

#[test]
fn a_relay_that_is_slow_only_under_load_is_tried_again_ever_more_gently() {
    let delay_ms = |relay, devices: f64| if relay == 0 && devices > 1300.0 { 500.0 } else { 10.0 };
    let mut model = Model::new(&[&[4000; 8]], 10_000);
    model.play(60, delay_ms);
    let is_late = |_: &u32| {
        model.play(1, delay_ms);
        model.delays_ms[0] > 100.0
    };
    let late_s = (0..300).filter(is_late).count();
    assert!(late_s <= 15, "{late_s}");
}

#[test]
fn an_empty_relay_fills_in_seconds_at_its_own_pace_and_then_nothing_moves() {
    for others in [1, 2, 13] {
        let mut model = Model::new(&[&[vec![0], vec![4000; others]].concat()], 10_000);
        for _ in 0..10 {
            assert!(model.play(1, |_, _| 5.0) < 700);
        }
        let share = 4000 * others / (others + 1);
        assert!(
            model.devices.iter().all(|it| it.abs_diff(share) < share / 5),
            "{:?}",
            model.devices
        );
        assert_eq!(model.play(60, |_, _| 5.0), 0);
    }
}

#[test]
fn the_one_quick_relay_is_not_made_slow_or_full_by_the_others() {
    for (quick_writes, most) in [(12_000.0, 7000), (1e9, 6700)] {
        let writes = |relay| if relay == 0 { quick_writes } else { 4000.0 };
        let mut model = Model::new(&[&[4000; 3]], 7000);
        model.play(300, |relay, devices| 1000.0 * devices / writes(relay));
        assert!((4500..most).contains(&model.devices[0]), "{:?}", model.devices);
        assert!(model.delays_ms[0] < model.delays_ms[1]);
    }
}

#[test]
fn devices_go_abroad_only_if_that_is_better_after_the_distance_and_home_cannot_take_them() {
    let abroad = |home: &[usize], slow_ms| {
        let mut model = Model::new(&[home, &[4000; 2]], 20_000);
        model.play(2, |_, _| 10.0);
        model.play(60, |relay, _| if relay == 0 { slow_ms } else { 10.0 });
        model.devices[home.len()..].iter().sum::<usize>() - 8000
    };
    assert_eq!([abroad(&[4000], 130.0), abroad(&[4000; 4], 200.0)], [0, 0]);
    assert_eq!(abroad(&[4000], 200.0), 4000);
}

#[test]
fn a_full_region_frees_its_reserve() {
    let mut model = Model::new(&[&[8000; 3], &[4000; 3]], 8000);
    model.play(20, |_, _| 5.0);
    assert!(model.devices[..3].iter().all(|it| (7600..=7800).contains(it)), "{:?}", model.devices);
}

#[test]
fn a_relay_that_is_cut_off_shares_its_devices_by_room_and_fills_its_region_first() {
    let mut model = Model::new(&[&[6000, 6000, 7000], &[5000, 5000]], 8000);
    model.play(2, |_, _| 5.0);
    let advice = model.nodes[0].advise_cut_off(model.now + 2 * FRESH[0], &model.sites(0));
    let weights = Vec::from_iter(advice.destinations.iter().map(|to| to.weight as u32));
    assert_eq!(weights, [2000, 1000, 1500, 1500]);
}

#[test]
fn moving_all_of_a_relays_devices_takes_time_if_they_are_many_or_links_are_full() {
    let times_s = [(1000, 10.0), (15_000, 10.0), (1000, 700.0)].map(|(devices, delay_ms)| {
        let mut model = Model::new(&[&[devices; 3]], 50_000);
        model.play(3, |_, _| delay_ms);
        model.nodes[0].evacuation_time(model.now).as_secs()
    });
    assert_eq!(times_s, [0, 6, 12]);
}

#[test]
fn one_pause_is_not_slowness_and_a_silent_relay_is_sent_nobody() {
    let (now, mut balance) = (Instant::now(), Balance::default());
    let sites = Model::new(&[&[0; 2]], 0).sites(0);
    balance.hear(now, "1", Report { devices: 4000, room: 6000, intake: 600, ..Report::default() });
    let mut refers = |delay_ms, now| {
        let delay = Duration::from_millis(delay_ms);
        balance.observe(Load { devices: 4000, limit: 10_000, delay });
        balance.review(now, true);
        balance.advise(now, &sites).destinations.iter().any(|to| to.referrals > 0.0)
    };
    assert!([0, 0, 0, 0, 0, 900, 900, 0].into_iter().all(|delay_ms| !refers(delay_ms, now)));
    assert_eq!([900; 3].map(|delay_ms| refers(delay_ms, now)), [false, false, true]);
    assert!(!refers(900, now + FRESH[0]));
}
