//! How slow and returning nodes are fed, among forty on capped links, in virtual time.
//!
//! `cargo run --release -p hawser-cluster --example feeding -- SCENE SHARDS SEED`
//!
//! The scenes are `even`, `uneven`, `thin`, `starved`, `paused`, `minority` and `region`. The peak has 42 shards.

#[path = "../tests/cluster/capped_links.rs"]
mod capped_links;
#[expect(dead_code, reason = "only its regions are used here")]
#[path = "../tests/cluster/relay_load.rs"]
mod relay_load;

use std::time::Duration;

use capped_links::{CappedLinks, REGIONS};
use hawser_cluster::NodeId;

/// Nodes 1 and 15 lead.
const SLOW: [u16; 5] = [1, 9, 15, 22, 36];

fn main() {
    let mut args = std::env::args().skip(1);
    let scene = args.next().expect("a scene");
    let [shards, seed] =
        [42, 1].map(|it| args.next().map_or(it, |it| it.parse().expect("a number")));
    let (mut links, secs) = (CappedLinks::new(seed, shards as usize, 3.0), Duration::from_secs);
    match scene.as_str() {
        "even" => {}
        "uneven" => {
            (0..40).for_each(|id| links.set_capacity(id, 1.7 + f64::from(id * 7 % 10) / 8.0))
        }
        "thin" => SLOW.into_iter().zip([1.5, 0.8, 1.1, 1.3, 1.7]).for_each(|(id, capacity)| {
            links.set_capacity(id, capacity);
        }),
        "starved" => links.starved = SLOW.into(),
        "paused" => links.hardware.freeze(NodeId(22), secs(5)),
        "minority" => (0..19).for_each(|at| links.cut_power(at * 17 % 40)),
        "region" => return lose_region(links),
        _ => panic!("there is no such scene"),
    }
    for step in 0..6 {
        if step == 3 {
            links.starved.clear();
            (0..40).for_each(|id| links.set_capacity(id, 3.0));
        }
        links.run(secs(5));
        print(&mut links, &SLOW);
    }
}

/// A region is away for 20 s, and its nodes start over 3 s.
fn lose_region(mut links: CappedLinks) {
    let (region, secs) = (Vec::from_iter(REGIONS[1].clone()), Duration::from_secs);
    region.iter().for_each(|id| links.cut_power(*id));
    links.run(secs(20));
    print(&mut links, &region);
    for id in &region {
        links.set_capacity(*id, 3.0 + f64::from(id * 7 % 10) / 7.0);
        links.start(*id);
        links.run(secs(3) / 13);
    }
    for _ in 0..12 {
        print(&mut links, &region);
        links.run(secs(4));
    }
}

fn print(links: &mut CappedLinks, faulty: &[u16]) {
    let it = links.take_outcome();
    let votes = |id: &&u16| {
        links.clusters.get(id).is_some_and(|it| it.status().shards.iter().all(|it| it.voter))
    };
    let running = faulty.iter().filter(|id| links.clusters.contains_key(id));
    println!(
        "crossings {:.2}, copies {:.2}, frames {}, others {:.0?}, faulty p50 {:.2?}, voting {}, \
         serving {}, elections {}, faulty lead {}",
        it.crossings(),
        it.copies(),
        it.frames(),
        it.waits(|id| !faulty.contains(&id)),
        Vec::from_iter(
            faulty.iter().take(5).map(|id| it.waits(|it| it == *id)[0].as_secs_f32().min(99.0))
        ),
        faulty.iter().filter(votes).count(),
        links.clusters.values().filter(|it| it.serving()).count(),
        it.elections,
        running.map(|id| links.led_by(*id)).sum::<usize>(),
    );
}
