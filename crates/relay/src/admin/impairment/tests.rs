//! Whatever is called spare can be lost, in clusters with random faults and from every node's view.

use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use serde_json::json;

use super::*;
use crate::admin::Condition;

#[derive(Clone, Copy, PartialEq, Debug)]
enum Fault {
    None,
    Down,
    Expired,
    Stuck,
    Full,
    Unwritable,
    Behind,
}

#[derive(Debug)]
struct World {
    faults: Vec<Fault>,
    cut: Vec<(usize, usize)>,
}

impl World {
    fn random(rng: &mut ChaCha8Rng) -> Self {
        use Fault::{Behind, Down, Expired, Full, Stuck, Unwritable};
        let count = rng.random_range(3..=7);
        let mut faults = vec![Fault::None; count];
        for _ in 0..rng.random_range(0..3) {
            faults[rng.random_range(0..count)] =
                [Down, Expired, Stuck, Full, Unwritable, Behind][rng.random_range(0..6)];
        }
        let links = rng.random_range(0..4);
        let cut = (0..links).map(|_| (rng.random_range(0..count), rng.random_range(0..count)));
        Self { faults, cut: cut.filter(|(one, other)| one != other).collect() }
    }

    fn hears(&self, one: usize, other: usize) -> bool {
        self.faults[other] != Fault::Down
            && !self.cut.contains(&(one, other))
            && !self.cut.contains(&(other, one))
    }

    /// Whether some majority of the nodes is sound, fully linked and not among the `lost`.
    fn goes_on_without(&self, lost: u32) -> bool {
        let count = self.faults.len();
        (0..1u32 << count).filter(|set| set & lost == 0).any(|set| {
            let nodes = || (0..count).filter(|node| set >> node & 1 == 1);
            2 * nodes().count() > count
                && nodes().all(|one| self.faults[one] == Fault::None)
                && nodes().all(|one| nodes().all(|other| self.hears(one, other)))
        })
    }

    fn view_from(&self, viewer: usize) -> Status {
        let all = || 0..self.faults.len();
        let node = |id: usize| {
            let (fault, live) = (self.faults[id], self.hears(viewer, id));
            let entry = json!({
                "id": id, "uid": "0000000000000000", "name": format!("n{id}"), "region": "quay",
                "address": "", "peer_address": "", "admin_address": "", "listed": true,
            });
            let disk = DiskSpace {
                capacity_bytes: 1000,
                free_bytes: if fault == Fault::Full { 9 } else { 900 },
                reserve_bytes: 10,
                unwritable: fault == Fault::Unwritable,
                ..DiskSpace::default()
            };
            let condition = Condition {
                certificate_expired: fault == Fault::Expired,
                history_stuck: fault == Fault::Stuck,
                unheard: all().filter(|it| !self.hears(id, *it)).map(|it| it as u16).collect(),
            };
            let current = live && fault != Fault::Behind;
            json!({
                "id": id, "name": entry["name"], "region": "quay", "entry": entry,
                "standing": "active", "live": live, "serving": current, "current": current,
                "votes": 1, "disk": disk, "condition": condition,
            })
        };
        let voting =
            all().filter(|it| self.hears(viewer, *it) && self.faults[*it] != Fault::Behind);
        let spare_nodes = voting.count() as i32 - (all().count() / 2 + 1) as i32;
        let status = json!({
            "name": "", "uid": "0000000000000000", "federation": "", "version": "", "time_ms": 0,
            "ready": true, "awaited": [], "spare_nodes": spare_nodes, "connections": 0,
            "certificate_expires_s": 0, "nodes_per_leader": 1, "shards": [],
            "nodes": Vec::from_iter(all().map(node)),
        });
        serde_json::from_value(status).unwrap()
    }
}

/// Each world, as each node that runs in it sees it.
fn each_view(mut check: impl FnMut(&World, usize, &Status)) {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for world in std::iter::repeat_with(|| World::random(&mut rng)).take(2000) {
        for viewer in (0..world.faults.len()).filter(|it| world.faults[*it] != Fault::Down) {
            check(&world, viewer, &world.view_from(viewer));
        }
    }
}

#[test]
fn as_many_nodes_as_are_called_spare_can_be_lost() {
    let mut with_spares = 0;
    each_view(|world, viewer, view| {
        let spare = view.spare_for_writes();
        with_spares += u32::from(spare > 0);
        for lost in (1..1u32 << world.faults.len()).filter(|it| it.count_ones() == spare) {
            assert!(world.goes_on_without(lost), "n{viewer} spares {lost:b} in {world:?}");
        }
        if world.cut.is_empty() && world.goes_on_without(0) {
            let mut more = (0..1u32 << world.faults.len()).filter(|it| it.count_ones() > spare);
            let is_least = |it: u32| it.count_ones() == spare + 1;
            assert!(more.any(|it| is_least(it) && !world.goes_on_without(it)), "{world:?}");
        }
    });
    assert!(with_spares > 2000, "{with_spares}");
}

#[test]
fn a_node_whose_restart_would_stop_writes_is_warned() {
    each_view(|world, viewer, view| {
        if !world.faults.contains(&Fault::Behind) && !world.goes_on_without(1 << viewer) {
            assert!(is_indispensable(viewer as u16, &view.nodes), "n{viewer} in {world:?}");
        }
    });
}

#[test]
fn a_removal_that_is_forecast_to_leave_spares_leaves_them() {
    each_view(|world, viewer, view| {
        let last = world.faults.len() - 1;
        let Ok(forecast) = view.forecast(&[], &[last as u16]) else { return };
        let caught_up = |it: &Fault| if *it == Fault::Behind { Fault::None } else { *it };
        let faults = world.faults[..last].iter().map(caught_up).collect();
        let after = World { faults, cut: world.cut.clone() };
        if view.spare_for_writes() > 0 || forecast.minority_nodes > 0 {
            let spare = forecast.minority_nodes as u32;
            for lost in (0..1u32 << last).filter(|it| it.count_ones() == spare) {
                assert!(after.goes_on_without(lost), "n{viewer} spares {lost:b} in {world:?}");
            }
        }
    });
}
