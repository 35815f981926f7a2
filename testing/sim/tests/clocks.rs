//! Whether one node's monotonic clock can move the time that entries are dated by.

use std::time::Duration;

use hawser_cluster::sim::Hardware;
use hawser_cluster::{Config, NodeId, Timing};
use hawser_mls::SigningKey;
use hawser_protocol::Authority;
use hawser_protocol::wire::Retention;
use hawser_relay::link::Update;
use hawser_relay::node::Settings;
use hawser_relay::round::Lockstep;
use hawser_relay::{Layout, Now};

const START_MS: u64 = 1 << 40;

/// One of three nodes that share a single shard, which node 0 leads.
fn boot(hardware: &mut Hardware, id: u16) -> Lockstep {
    let region = String::from("here");
    let node = |id| hawser_cluster::Node {
        id: NodeId(id),
        name: format!("n{id}"),
        region: region.clone(),
        address: format!("n{id}:1"),
        client_address: format!("n{id}:2"),
        admin_address: format!("n{id}:3"),
        uid: id.into(),
    };
    let config = Config {
        id: NodeId(id),
        nodes: (0..3).map(node).collect(),
        homes: vec![region.clone()],
        nodes_per_leader: std::num::NonZeroU8::MIN,
        may_found: true,
        timing: Timing::default(),
    };
    let settings = Settings {
        layout: Layout { regions: 1, shards_per_region: 1 },
        regions: vec![region],
        keys: (&Authority::new(SigningKey::from_seed(&[7; 32]))).into(),
        gateways: 1,
        pulse_ms: 0..=0,
        snapshot_bytes: 1 << 20,
        uncommitted_bytes: 1 << 20,
        flight_time: Duration::from_millis(500),
        flight_messages: 256,
        backlog_bytes: 1 << 20,
        stamp_key: Default::default(),
        daily_bytes: hawser_relay::DAILY_BYTES,
        group_bytes_per_s: hawser_relay::GROUP_BYTES_PER_S,
        archive: Default::default(),
        files: Default::default(),
    };
    let now = Now { instant: hardware.now(), wall_ms: START_MS };
    Lockstep::new(now, settings, hardware.boot(config).unwrap(), 1 + (u64::from(id) << 32))
}

/// For ten minutes, node 0's monotonic clock leaps by `leap_ms` each second. Returns
/// how far ahead of the true time a sound node then is.
fn lead_after_leaps(leap_ms: i64, error_ms: impl Fn(NodeId, u64) -> i64) -> Duration {
    let mut hardware = Hardware::new(1, |_, _| Duration::from_millis(5));
    let (start, mut serial) = (hardware.now(), 0);
    let mut nodes = [0, 1, 2].map(|id| boot(&mut hardware, id));
    for tenth in 1..=6000 {
        while let Some((id, input)) = hardware.next(start + Duration::from_millis(100 * tenth)) {
            let (node, instant) = (&mut nodes[usize::from(id.0)], hardware.clock(id));
            let passed_ms = (hardware.now() - start).as_millis() as u64;
            let wall_ms = (START_MS + passed_ms).strict_add_signed(error_ms(id, passed_ms));
            input.give_to(node.cluster_mut(), instant);
            node.handle_time(Now { instant, wall_ms });
            // Any entry will do for traffic.
            node.change_retention(Retention { serial: serial + 1, days: 30, ..Default::default() });
            node.advance().unwrap();
            while let Some(update) = node.poll_update() {
                if let Update::Retention(retention) = update {
                    serial = serial.max(retention.serial);
                }
            }
            hardware.collect(node.cluster_mut());
        }
        if tenth % 10 == 0 {
            hardware.leap_clock(NodeId(0), leap_ms);
        }
    }
    assert!(serial > 1000 && nodes[1].cluster().knows_time());
    Duration::from_millis(nodes[1].time_ms().saturating_sub(START_MS + 600_000))
}

#[test]
fn one_nodes_leaps_do_not_add_up() {
    let lead = lead_after_leaps(350, |_, _| 0);
    assert!(lead < Duration::from_secs(3), "the log is {lead:?} ahead");
}

/// NTP sets every wall clock right, two seconds after the start.
#[test]
fn one_nodes_leaps_do_not_add_up_once_the_wall_clocks_have_been_set_back() {
    let error_ms = |_, passed_ms| if passed_ms < 2000 { 1500 } else { 0 };
    assert!(lead_after_leaps(0, error_ms) < Duration::from_secs(3), "without the leaps");
    let lead = lead_after_leaps(350, error_ms);
    assert!(lead < Duration::from_secs(3), "the log is {lead:?} ahead");
}

/// Lockstep 0's wall clock is ahead too. The two sound ones differ by less than the second allowed.
#[test]
fn one_nodes_leaps_do_not_add_up_where_sound_clocks_differ_a_little() {
    let error_ms = |id: NodeId, _| [86_400_000, 0, -800][usize::from(id.0)];
    assert!(lead_after_leaps(0, error_ms) < Duration::from_secs(3), "without the leaps");
    let lead = lead_after_leaps(350, error_ms);
    assert!(lead < Duration::from_secs(3), "the log is {lead:?} ahead");
}
