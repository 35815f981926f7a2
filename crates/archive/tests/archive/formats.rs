//! What comes from a disk or a peer is checked before it is believed.

use hawser_archive::{Archive, Config, FormatError, NodeId, Snapshot};

use crate::world::{SHARD, World, uncached};

fn archive() -> Archive {
    Archive::new(Config::default(), NodeId(0), 1, 0)
}

#[test]
fn another_version_is_refused_by_name() {
    assert_eq!(archive().apply(SHARD, &[2, 0, 0]), Err(FormatError::Version("log entry", 2)));
    let refusal = archive().handle_datagram(NodeId(1), vec![8, 0].into());
    assert_eq!(refusal, Err(FormatError::Version("datagram", 8)));
    assert_eq!(Snapshot::decode(&[9; 20]).unwrap_err(), FormatError::Version("snapshot", 9));
}

#[test]
fn a_snapshot_that_is_damaged_or_cut_short_is_refused() {
    let mut world = World::new(3, 1, uncached(), 1);
    world.fill(3);
    let sound = &world.cluster.logs[0].snapshot;
    assert_eq!(&Snapshot::decode(sound).unwrap().encode(), sound);
    for place in 0..sound.len() {
        let mut damaged = sound.clone();
        damaged[place] ^= 0x10;
        assert!(Snapshot::decode(&damaged).is_err());
        assert!(Snapshot::decode(&sound[..place]).is_err());
    }
}

#[test]
fn senseless_entries_and_datagrams_cause_no_panic() {
    let mut world = World::new(1, 1, uncached(), 2);
    world.fill(3);
    let mut accepted = 0;
    for _ in 0..20_000 {
        let rng = &mut world.cluster.rng;
        let noise: Vec<u8> = (0..20).map(|_| rng.u8(..7).min(rng.u8(..7))).collect();
        let [entry, datagram] = [1, 2].map(|version| [&[version], &noise[..]].concat());
        let archive = world.cluster.archive(NodeId(0));
        accepted += usize::from(archive.handle_datagram(NodeId(1), datagram.into()).is_ok());
        accepted += usize::from(archive.apply(SHARD, &entry).is_ok());
        world.cluster.run_for(std::time::Duration::from_millis(1));
    }
    assert!((1000..39_000).contains(&accepted));
}
