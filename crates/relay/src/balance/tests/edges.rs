//! The same model, with edges.

use super::*;

impl Model {
    fn add_edges(&mut self, region: u32, count: usize) {
        for _ in 0..count {
            self.regions.push(region);
            self.nodes.push(Balance::for_edge());
            self.devices.push(0);
            self.delays_ms.push(0.0);
        }
    }

    fn on_relays(&self) -> usize {
        self.devices[..self.relays].iter().sum()
    }

    fn on_edges(&self) -> &[usize] {
        &self.devices[self.relays..]
    }
}

/// Three relays whose 12,000 devices have gone to these edges.
fn unloaded(edges: usize, limit: usize) -> Model {
    let mut model = Model::new(&[&[4000; 3]], limit);
    model.add_edges(0, edges);
    model.play(30, |_, _| 5.0);
    model
}

#[test]
fn at_the_peak_edges_take_every_device_within_twenty_seconds_and_without_a_stampede() {
    let mut model = peak();
    (0..3).for_each(|region| model.add_edges(region, 40));
    // Idle relays are quicker than edges with devices, which must not draw those back.
    let delay_ms = |_, devices: f64| 10.0 + devices / 250.0;
    let course = Vec::from_iter((0..20).map(|_| (model.play(1, delay_ms), model.on_relays())));
    println!("{course:?} {:?}", model.on_edges());
    assert!(course.iter().all(|(moved, _)| moved / 120 < 700), "{course:?}");
    assert!(model.on_relays() < 6000, "{course:?}");
    assert!(model.on_edges().iter().all(|it| (3300..7200).contains(it)), "{:?}", model.on_edges());
}

#[test]
fn edges_keep_their_devices_though_idle_relays_are_quicker_unless_all_are_very_slow() {
    let mut model = unloaded(3, 20_000);
    assert_eq!(model.on_relays(), 0);
    assert_eq!(model.play(30, |at, _| if at < 3 { 5.0 } else { 400.0 }), 0);
    model.play(60, |at, devices| if at < 3 { 5.0 } else { devices / 2.0 });
    assert!(model.on_edges().iter().all(|it| (500..1200).contains(it)), "{:?}", model.devices);
}

#[test]
fn a_slow_edge_gives_its_devices_to_other_edges() {
    let mut model = unloaded(4, 20_000);
    model.play(10, |at, _| if at == 3 { 300.0 } else { 10.0 });
    assert!(model.devices[3] < 100 && model.on_relays() == 0, "{:?}", model.devices);
}

#[test]
fn a_new_edge_fills_from_the_others_and_then_nothing_moves() {
    let mut model = unloaded(3, 20_000);
    model.add_edges(0, 1);
    model.play(15, |_, _| 5.0);
    assert!(model.on_edges().iter().all(|it| it.abs_diff(3000) < 600), "{:?}", model.devices);
    assert_eq!((model.play(60, |_, _| 5.0), model.on_relays()), (0, 0));
}

#[test]
fn full_edges_leave_the_rest_on_the_relays_and_other_regions_devices_alone() {
    let mut model = Model::new(&[&[4000; 3], &[4000]], 5000);
    model.add_edges(0, 1);
    model.play(60, |_, _| 5.0);
    assert!((4500..4900).contains(&model.devices[4]), "{:?}", model.devices);
    assert_eq!((model.play(60, |_, _| 5.0), model.devices[3]), (0, 4000));
}

#[test]
fn a_draining_edge_uses_the_relays_only_if_it_is_the_last() {
    for (edges, on_relays) in [(3, 0), (1, 12_000)] {
        let mut model = unloaded(edges, 50_000);
        model.draining = Some(3);
        model.play(2, |_, _| 5.0);
        assert_eq!((model.devices[3], model.on_relays()), (0, on_relays));
    }
}

/// As on two cores in a morning: edges are nearly full, some are weaker than others, and bursts of
/// history multiply their delays. Devices come and go, and each begins at a relay.
#[test]
fn busy_edges_pass_devices_among_themselves_and_go_on_taking_the_relays() {
    let mut model = Model { noise: 2.0, ..Model::new(&[&[21_000; 3]], 30_000) };
    model.add_edges(0, 9);
    model.play(40, |_, _| 5.0);
    let delay_ms = |at: usize, devices: f64| match at {
        ..3 => 5.0 + (devices / 1000.0).powi(2),
        _ => 5.0 + 60.0 * (devices / [5000.0, 7000.0, 8000.0][at % 3]).powi(3),
    };
    let (mut most_on_relays, mut moved) = (0, 0);
    for _ in 0..180 {
        (3..12).for_each(|at| model.devices[at] = model.devices[at].saturating_sub(10));
        (0..3).for_each(|at| model.devices[at] += 30);
        moved += model.play(1, delay_ms);
        most_on_relays = most_on_relays.max(model.on_relays());
    }
    println!("{most_on_relays} {moved} {} {:?}", model.p99_ms(), model.devices);
    assert!(most_on_relays < 600, "{most_on_relays} were on the relays");
}

#[test]
fn a_very_slow_edge_gives_devices_only_to_relays_that_have_time_for_them() {
    for (relay_ms, edge_ms, gives) in
        [(5.0, 1500.0, true), (150.0, 1500.0, false), (150.0, 5000.0, true)]
    {
        let mut model = unloaded(3, 20_000);
        model.play(10, |at, _| if at < 3 { relay_ms } else { edge_ms });
        assert_eq!(model.on_relays() > 0, gives, "{relay_ms} ms against {edge_ms}");
    }
}

/// Bug XP31. Another region's devices arrive at once. They make the relays late, and every edge with them.
#[test]
fn late_relays_give_their_devices_to_the_edges_that_they_have_made_late() {
    let mut model = Model { noise: 2.0, ..Model::new(&[&[18_000; 3]], 19_200) };
    model.add_edges(0, 8);
    model.play(40, |_, _| 5.0);
    let mut course = Vec::new();
    for second in 0..90 {
        if second < 20 {
            (0..3).for_each(|at| model.devices[at] = 18_000.min(model.devices[at] + 600));
        }
        let relays_ms = [0, 1, 2].map(|at| 60.0 + (model.devices[at] as f64 / 220.0).powi(2));
        // History fills the links to edges, and the first relay's most.
        let link_ms = |at: usize| [900.0, 400.0, 200.0][at % 3] + relays_ms[at % 3] / 10.0;
        model.play(
            1,
            |at, devices| if at < 3 { relays_ms[at] } else { link_ms(at) + devices / 500.0 },
        );
        course.push(model.on_relays());
    }
    println!("{course:?}");
    assert!(course[40..].iter().all(|it| *it < 1000), "{course:?}");
}
