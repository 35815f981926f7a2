//! Leaders that have yet to apply what another shard's log has committed.

use std::collections::{BTreeMap, HashMap};

use bytes::Bytes;
use hawser_protocol::wire::{Ask, Create, Reason, Request, Stock, notice::Kind};
use hawser_protocol::{DeviceId, Terms};
use hawser_sequencer::{DirectoryKeys, Layout, Now, Origin, Output, Route, Sequencer, Stream};

use crate::dock::Dock;
use crate::phone::{GROUP, Phone};

const LAYOUT: Layout = Layout { regions: 1, shards_per_region: 2 };

/// Three nodes and two shards. Whatever a leader proposes is committed at once.
struct Cluster {
    now: Now,
    nodes: [Sequencer; 3],
    leaders: [usize; 2],
    logs: [Vec<Bytes>; 2],
    /// For each node, how much of each log it has applied.
    applied: [[usize; 2]; 3],
    /// Each node that applies nothing more of a shard, with that shard.
    lagging: Vec<(usize, u16)>,
    history: HashMap<Stream, BTreeMap<u64, Bytes>>,
    notices: Vec<Kind>,
}

impl Cluster {
    fn lead(&mut self, node: usize, shard: u16) {
        let old = std::mem::replace(&mut self.leaders[usize::from(shard)], node);
        self.nodes[old].resign(shard);
        self.nodes[node].lead(self.now, shard);
        self.settle();
    }

    fn request(&mut self, device: DeviceId, request: impl Into<Request>) {
        let (request, origin) =
            (request.into(), Origin { node: 0, session: 1, device, near: true });
        let Route::Leader(shard) = LAYOUT.route(&request, device) else { panic!("no leader") };
        self.notices.clear();
        self.nodes[self.leaders[usize::from(shard)]].handle_request(self.now, origin, request);
        self.settle();
    }

    fn settle(&mut self) {
        while (0..3).any(|node| self.act(node) || self.apply(node, 0) || self.apply(node, 1)) {}
    }

    fn apply(&mut self, node: usize, shard: u16) -> bool {
        let applied = &mut self.applied[node][usize::from(shard)];
        let next = self.logs[usize::from(shard)].get(*applied);
        let Some(entry) = next.filter(|_| !self.lagging.contains(&(node, shard))) else {
            return false;
        };
        *applied += 1;
        self.nodes[node].apply(self.now, shard, entry).unwrap();
        true
    }

    fn act(&mut self, node: usize) -> bool {
        let node = &mut self.nodes[node];
        let Some(output) = node.poll() else { return false };
        match output {
            Output::Propose { shard, entry, .. } => self.logs[usize::from(shard)].push(entry),
            Output::Job(job) => node.handle_done(self.now, job.run()),
            Output::Notify { notice, .. } => self.notices.extend(notice.kind),
            Output::Append { stream, number, bytes, .. } => {
                self.history.entry(stream).or_default().insert(number, bytes);
            }
            Output::Read { ticket, stream, numbers, .. } => {
                let items = self.history[&stream].range(numbers.start()..);
                node.handle_read(self.now, ticket, items.map(|(n, it)| (*n, it.clone())).collect());
            }
            _ => {}
        }
        true
    }

    fn catch_up(&mut self) {
        self.lagging.clear();
        self.settle();
    }

    fn has_confirmed(&self) -> bool {
        self.notices.iter().any(|it| matches!(it, Kind::Revoked(_)))
    }

    /// Whom the turn that has just been given must remove.
    fn turn(&self) -> Option<&[DeviceId]> {
        self.notices
            .iter()
            .find_map(|it| if let Kind::Turn(it) = it { Some(&it.remove[..]) } else { None })
    }

    fn refusal(&self) -> Option<Reason> {
        let reason = |it: &Kind| if let Kind::Refusal(it) = it { Some(it.reason()) } else { None };
        self.notices.iter().find_map(reason)
    }
}

/// Node 1 leads the group, and node 0 the account of the phone that is returned, which is no member.
fn cluster() -> (Dock, Cluster, usize) {
    let (mut dock, groups) = (Dock::open(2), LAYOUT.group_shard(GROUP));
    let mut stolen = dock.enrol();
    while LAYOUT.device_shard(dock.id(stolen)) == groups {
        stolen = dock.enrol();
    }
    let now = dock.node.host.now;
    let nodes = [(); 3].map(|()| Sequencer::new(now, LAYOUT, DirectoryKeys::from(&dock.authority)));
    let (leaders, logs, applied, lagging, history, notices) = Default::default();
    let mut cluster = Cluster { now, nodes, leaders, logs, applied, lagging, history, notices };
    cluster.lead(1, groups);
    cluster.lead(0, 1 - groups);
    [0, 1, stolen].into_iter().for_each(|it| cluster.request(dock.id(it), dock.hello(it)));
    let group = dock.phones[0].mls();
    let (group_info, tree) = (group.group_info().to_bytes(), group.public().export_tree());
    let create =
        Create { group: GROUP, group_info: group_info.into(), tree: tree.into(), ..<_>::default() };
    cluster.request(dock.id(0), create);
    assert_eq!(cluster.nodes[0].head(GROUP), Some(1));
    (dock, cluster, stolen)
}

#[test]
fn a_revocation_is_not_confirmed_while_a_lagging_leader_can_still_add_the_device() {
    let (mut dock, mut cluster, stolen) = cluster();
    cluster.lagging.push((1, LAYOUT.device_shard(dock.id(stolen))));
    cluster.request(dock.id(1), dock.revocation(stolen));
    assert!(!cluster.has_confirmed());

    let add = dock.add(stolen);
    cluster.request(dock.id(0), dock.build(0, vec![add]));
    assert_eq!(cluster.nodes[0].seats(dock.id(stolen)).len(), 1);
    assert!(!cluster.has_confirmed());
    cluster.catch_up();
    assert!(cluster.has_confirmed());
    cluster.request(dock.id(1), dock.phones[1].post(1));
    assert_eq!(cluster.refusal(), Some(Reason::Halted));
}

#[test]
fn a_new_leader_that_lags_behind_a_confirmed_revocation_does_not_add_the_device() {
    let (mut dock, mut cluster, stolen) = cluster();
    cluster.lagging.push((2, LAYOUT.device_shard(dock.id(stolen))));
    cluster.request(dock.id(1), dock.revocation(stolen));
    assert!(cluster.has_confirmed());

    cluster.lead(2, LAYOUT.group_shard(GROUP));
    let add = dock.add(stolen);
    let commit = dock.build(0, vec![add]);
    cluster.request(dock.id(0), commit.clone());
    assert_eq!(cluster.refusal(), Some(Reason::Unavailable));
    cluster.catch_up();
    cluster.request(dock.id(0), commit);
    assert!(cluster.nodes[0].seats(dock.id(stolen)).is_empty());
}

#[test]
fn a_revocation_is_confirmed_when_a_lagging_leader_is_replaced() {
    let (dock, mut cluster, stolen) = cluster();
    cluster.lagging.push((1, LAYOUT.device_shard(dock.id(stolen))));
    cluster.request(dock.id(1), dock.revocation(stolen));
    assert!(!cluster.has_confirmed());
    cluster.lead(2, LAYOUT.group_shard(GROUP));
    assert!(cluster.has_confirmed());
}

#[test]
fn a_revocation_is_not_confirmed_before_an_addition_that_follows_it_in_the_same_log() {
    let mut dock = Dock::open(2);
    let stolen = dock.enrol();
    let add = dock.add(stolen);
    let commit = dock.build(0, vec![add]);
    dock.node.host.stalled = true;
    dock.node.request(dock.id(1), dock.revocation(stolen));
    dock.node.request(dock.id(0), commit);
    while !dock.node.notices(dock.id(1)).iter().any(|it| matches!(it, Kind::Revoked(_))) {
        assert!(dock.node.commit_one());
    }
    assert_eq!(dock.post(1, 1), Some(Reason::Halted));
}

/// Phone 0 signs the removal of a person, who then adds a tablet and perhaps drops her phone. The
/// request reaches a new leader that has not heard of the tablet's enrolment.
fn remove_a_person_at_a_lagging_leader(drops_phone: bool) {
    let (mut dock, mut cluster, phone) = cluster();
    let commit = |dock: &mut Dock, cluster: &mut Cluster, proposal| {
        let commit = dock.build(0, vec![proposal]);
        cluster.request(dock.id(0), commit.clone());
        assert_eq!(cluster.refusal(), None);
        dock.node.request(dock.id(0), commit);
        dock.follow();
    };
    let add = dock.add(phone);
    commit(&mut dock, &mut cluster, add);
    let epoch = dock.phones[0].mls().epoch().0;
    let removals = vec![dock.dismissal(phone, epoch)];
    let ask = Ask { group: GROUP, removals, ..Ask::default() };

    cluster.lagging.push((2, LAYOUT.device_shard(dock.id(phone))));
    let tablet = dock.sponsor(phone);
    cluster.request(dock.id(tablet), dock.hello(tablet));
    let add = dock.add(tablet);
    commit(&mut dock, &mut cluster, add);
    let mut going = vec![dock.id(tablet)];
    if drops_phone {
        let remove = dock.phones[0].remove(dock.id(phone));
        commit(&mut dock, &mut cluster, remove);
    } else {
        going.push(dock.id(phone));
    }
    going.sort_unstable();

    cluster.lead(2, LAYOUT.group_shard(GROUP));
    cluster.request(dock.id(0), ask);
    assert_eq!(cluster.turn(), Some(&going[..]));
}

#[test]
fn a_new_leader_that_lags_behind_an_enrolment_does_not_remove_a_person_in_part() {
    remove_a_person_at_a_lagging_leader(false);
}

#[test]
fn a_new_leader_that_lags_behind_an_enrolment_does_not_take_a_swapped_person_for_gone() {
    remove_a_person_at_a_lagging_leader(true);
}

/// The group gets a member whose account another shard holds. Returns a phone of hers that has enrolled
/// by a later invitation, and its first Stock.
fn with_second_phone(dock: &mut Dock, cluster: &mut Cluster, owner: usize) -> (usize, Stock) {
    let add = dock.add(owner);
    let commit = dock.build(0, vec![add]);
    cluster.request(dock.id(0), commit.clone());
    dock.node.request(dock.id(0), commit);
    dock.follow();
    let (federation, now_ms) = (dock.invite().federation, cluster.now.wall_ms);
    let Phone { identity, rng, .. } = &mut dock.phones[owner];
    let terms = Terms { serial: 1, ..Terms::new(identity.account(), identity.handle(), now_ms) };
    let invitation = dock.authority.invite(federation, terms, rng).unwrap();
    let phone = dock.unbox(&invitation);
    cluster.request(dock.id(phone), dock.hello(phone));
    let last_resort = dock.phones[phone].key_package(now_ms).key_package().to_bytes().into();
    (phone, Stock { batch: 1, one_time: Vec::new(), last_resort })
}

fn is_stocked(cluster: &Cluster) -> bool {
    cluster.notices.iter().any(|notice| match notice {
        Kind::Shelf(shelf) => shelf.last_resort,
        Kind::Ready(ready) => ready.shelf.last_resort,
        _ => false,
    })
}

/// No timer runs in these tests, so the leaders make no visit but those that a message forces.
#[test]
fn first_key_packages_are_not_confirmed_while_a_lagging_leader_would_let_a_message_pass_them_by() {
    let (mut dock, mut cluster, owner) = cluster();
    let (phone, stock) = with_second_phone(&mut dock, &mut cluster, owner);
    cluster.lagging.push((1, LAYOUT.device_shard(dock.id(phone))));
    cluster.request(dock.id(phone), stock);
    assert!(!is_stocked(&cluster));
    cluster.request(dock.id(phone), dock.hello(phone));
    assert!(!is_stocked(&cluster));
    cluster.catch_up();
    assert!(is_stocked(&cluster));
    cluster.request(dock.id(1), dock.phones[1].post(1));
    assert_eq!(cluster.refusal(), Some(Reason::Seating));
}

#[test]
fn a_new_leader_that_lags_behind_confirmed_key_packages_takes_no_message() {
    let (mut dock, mut cluster, owner) = cluster();
    let (phone, stock) = with_second_phone(&mut dock, &mut cluster, owner);
    cluster.lagging.push((2, LAYOUT.device_shard(dock.id(phone))));
    cluster.request(dock.id(phone), stock);
    assert!(is_stocked(&cluster));

    cluster.lead(2, LAYOUT.group_shard(GROUP));
    let post = dock.phones[1].post(1);
    cluster.request(dock.id(1), post.clone());
    assert_eq!(cluster.refusal(), Some(Reason::Unavailable));
    cluster.catch_up();
    cluster.request(dock.id(1), post);
    assert_eq!(cluster.refusal(), Some(Reason::Seating));
}

#[test]
fn a_crowds_first_key_packages_share_their_acknowledgements() {
    let mut dock = Dock::open(2);
    let crowd = [(); 40].map(|()| dock.enrol());
    dock.node.host.stalled = true;
    for phone in crowd {
        let package = dock.phones[phone].key_package(dock.node.host.now.wall_ms);
        let last_resort = package.key_package().to_bytes().into();
        dock.node.request(dock.id(phone), Stock { batch: 1, one_time: Vec::new(), last_resort });
    }
    let entries = std::iter::from_fn(|| dock.node.commit_one().then_some(())).count();
    assert_eq!(entries, crowd.len() + 2);
    for phone in crowd {
        assert!(matches!(dock.node.notices(dock.id(phone))[..], [Kind::Shelf(_)]));
    }
}
