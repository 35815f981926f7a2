//! What replication costs on forty simulated nodes, in virtual time.
//!
//! `cargo run --release -p hawser-cluster --example replication -- MESSAGES_PER_S BYTES PULSE_MS NODES_PER_LEADER SEED [CASE]...`

#[path = "../tests/cluster/relay_load.rs"]
mod relay_load;

use std::time::Duration;

use relay_load::{Fault, Figures, Load, Relays};

fn main() {
    let mut args = std::env::args().skip(1).map(|arg| arg.parse().expect("a whole number"));
    let [rate, bytes, pulse_ms, nodes_per_leader, seed] =
        [150_000, 387, 10, 3, 1].map(|default: u64| args.next().unwrap_or(default));
    let load = Load {
        regions: [14, 13, 13],
        nodes_per_leader: nodes_per_leader as u8,
        pulse: Duration::from_millis(pulse_ms),
        messages_per_s: rate as u32,
        message_bytes: bytes as usize,
    };
    let faults = [
        ("none", Fault::None),
        ("paused", Fault::Paused(&[22])),
        ("slow", Fault::Slow(&[2, 9, 12, 22, 36])),
        ("jitter", Fault::Jittery),
        ("edges", Fault::Shared(0.2)),
        ("alone", Fault::Shared(0.5)),
    ];
    let cases = Vec::from_iter(std::env::args().skip(6));
    let is_wanted = |name: &str| cases.is_empty() || cases.iter().any(|it| it == name);
    for (name, fault) in faults.into_iter().filter(|it| is_wanted(it.0)) {
        let mut relays = Relays::new(seed, load);
        let lasting = if matches!(fault, Fault::Paused(_)) { Fault::None } else { fault };
        relays.run(Duration::from_secs(2), lasting);
        let Figures {
            crossings,
            copies,
            busiest_over_mean,
            packets_per_s,
            interface_busy,
            excess,
            logged_excess,
            whole_excess,
            quorum,
        } = relays.run(Duration::from_secs(3), fault);
        println!(
            "{name:6} crossings {crossings:.2}, copies {copies:.2}, busiest {busiest_over_mean:.2}, \
             packets/s {packets_per_s:.0?}, interface {interface_busy:.2?}, excess {excess:.1?}, \
             from logging {logged_excess:.1?}, from the first node {whole_excess:.1?}, quorum {quorum:.1?}"
        );
    }
}
