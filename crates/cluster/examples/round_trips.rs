//! How long a fenced entry takes, and what it costs, on simulated nodes in virtual time.
//!
//! `cargo run --release -p hawser-cluster --example round_trips -- SHARDS PULSE_MS SEED`

#[expect(dead_code, reason = "the tests have faults to inject")]
#[path = "../tests/cluster/wide_area.rs"]
mod wide_area;

use std::time::Duration;

use hawser_cluster::sim::Interface;
use wide_area::{FORTY, Figures, NINE, WideArea};

fn main() {
    let mut args = std::env::args().skip(1).map(|arg| arg.parse().expect("a whole number"));
    let [shards, pulse_ms, seed] = [3, 10, 1].map(|default: u64| args.next().unwrap_or(default));
    // Each has the size of an entry, the jitter in milliseconds, and every node's link in bytes a second.
    let cases = [
        ("quiet", 300, 0, None),
        ("jitter", 300, 8, None),
        ("large", 9000, 0, None),
        ("thin", 600, 0, Some(1_500_000)),
    ];
    for layout in [NINE, FORTY] {
        for (name, entry_bytes, jitter_ms, link) in cases {
            let mut world = WideArea::serving(seed, layout, shards as usize);
            (world.entry_bytes, world.pulse) = (entry_bytes, Duration::from_millis(pulse_ms));
            world.hardware.weather.jitter = Duration::from_micros(300 + 1000 * jitter_ms);
            let nodes = layout.nodes().count();
            for (id, rate) in layout.nodes().zip(link.into_iter().cycle()) {
                let per_megabyte = Duration::from_secs(9_000_000) / (rate * nodes as u32);
                let per_packet = per_megabyte / 10_000;
                *world.hardware.interface(id) =
                    Some(Interface::new(per_packet, per_megabyte, 1500));
            }
            world.run(Duration::from_secs(1));
            let Figures { excess, costs: [frames, bytes, syncs] } =
                world.measure(Duration::from_secs(3));
            println!(
                "{nodes:2} nodes, {name:6} excess {excess:5.1?}; a pulse has {frames:.0} frames, \
                 {:.1} kB and {syncs:.1} syncs",
                bytes / 1000.0
            );
        }
    }
}
