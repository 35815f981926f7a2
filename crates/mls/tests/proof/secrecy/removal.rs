//! A removed member holding every secret that it ever had opens epoch N-1, and nothing from N on.
//!
//! All members run the engine. The same attack that fails on epoch N must succeed on epoch N-1
//! with only what was stored before it, which shows that the attack is able to work.

use hawser_mls::codec::Encode;
use hawser_mls::{Error, Group};

use super::hoard::{Epoch, Hoard};
use crate::peer::{Change, Hawser, Peer, Received};
use crate::scene::NOW;

const TEXT: &[u8] = b"for members only";

#[test]
fn removed_by_its_sibling() {
    attack(2, |room| room.commit(3, &[Change::Remove(2)]));
}

#[test]
fn removed_from_afar_having_created_the_group() {
    attack(0, |room| room.commit(6, &[Change::Remove(0)]));
}

#[test]
fn removed_by_reference_with_an_update_and_a_commit_of_its_own_pending() {
    attack(5, |room| {
        room.member(5).commit(&[]).unwrap();
        room.member(5).propose(&Change::Update).unwrap();
        room.hoard();
        let removal = room.member(1).propose(&Change::Remove(5)).unwrap();
        for leaf in [0, 2, 3, 4, 5, 6] {
            room.member(leaf).receive(&removal).unwrap();
        }
        room.commit(4, &[]);
    });
}

#[test]
fn replaced_at_its_leaf_in_the_same_commit() {
    attack(4, |room| {
        let add = room.invite();
        room.commit(1, &[Change::Remove(4), add]);
    });
}

fn attack(eve: u32, remove: impl Fn(&mut Room)) {
    let mut room = Room::new(eve);
    for committer in [1, eve, 4, 2, 6] {
        room.commit(committer, &[]);
    }
    let (mut earlier, last) = (room.hoard.clone(), room.wire.len());
    room.commit(3, &[]);
    remove(&mut room);
    let add = room.invite();
    room.commit(3, &[add]);
    room.commit(1, &[]);
    let Room { mut hoard, wire, selves, witness, .. } = room;

    for hoard in [&mut earlier, &mut hoard] {
        for epoch in &wire[1..last] {
            hoard.open_path(epoch, &wire);
        }
        assert_eq!(hoard.open_path(&wire[last], &wire), 1);
        let sender_data = hoard.open_sender_data(&wire[last]).expect("epoch N-1 opens");
        assert_eq!(hoard.open_message(&wire[last], &sender_data).as_deref(), Some(TEXT));
    }
    for (epoch, mut witness) in wire.iter().zip(witness).skip(last + 1) {
        assert_eq!(hoard.open_path(epoch, &wire), 0);
        assert_eq!(hoard.open_sender_data(epoch), None);
        // A member gives away the sender data, so that the content's key is tested on its own.
        let sender_data = witness.open_sender_data(epoch).unwrap();
        assert_eq!(witness.open_message(epoch, &sender_data).as_deref(), Some(TEXT));
        assert_eq!(hoard.open_message(epoch, &sender_data), None);
        for mut former_self in selves.clone() {
            assert!(matches!(former_self.decrypt(&epoch.message), Err(Error::WrongEpoch { .. })));
        }
    }
}

/// Seven members, with a record of the wire and of all that one of them, Eve, ever stored.
struct Room {
    members: Vec<Hawser>,
    invited: Vec<Hawser>,
    eve: Vec<u8>,
    hoard: Hoard,
    selves: Vec<Group>,
    wire: Vec<Epoch>,
    /// For each epoch, what a member that stays stored in it.
    witness: Vec<Hoard>,
}

impl Room {
    fn new(eve: u32) -> Self {
        let mut creator = Hawser::new(b"client 0", NOW);
        creator.create(b"room").unwrap();
        let mut room = Self {
            members: vec![creator],
            invited: vec![],
            eve: format!("client {eve}").into(),
            hoard: Hoard::default(),
            selves: vec![],
            wire: vec![],
            witness: vec![],
        };
        let adds: Vec<_> = (1..7).map(|_| room.invite()).collect();
        room.commit(0, &adds);
        room
    }

    fn member(&mut self, leaf: u32) -> &mut Hawser {
        self.members.iter_mut().find(|member| member.leaf() == leaf).expect("a member")
    }

    fn invite(&mut self) -> Change {
        let name = format!("client {}", 100 * self.wire.len() + self.invited.len() + 1);
        let mut client = Hawser::new(name.as_bytes(), NOW);
        let package = client.key_package().unwrap();
        self.invited.push(client);
        Change::Add(package)
    }

    /// Runs a commit, and then a message from its author.
    fn commit(&mut self, leaf: u32, changes: &[Change]) {
        let transcript =
            self.member(leaf).group().public().group_context().confirmed_transcript_hash.clone();
        let committed = self.member(leaf).commit(changes).unwrap();
        self.hoard();
        self.members
            .retain_mut(|member| member.receive(&committed.commit).unwrap() == Received::Commit);
        let public = self.member(leaf).group().public().clone();
        for mut joiner in std::mem::take(&mut self.invited) {
            joiner.join(committed.welcome.as_ref().unwrap(), &public.export_tree()).unwrap();
            self.members.push(joiner);
        }
        let mut provisional = public.group_context().clone();
        provisional.confirmed_transcript_hash = transcript;
        let message = self.member(leaf).encrypt(TEXT, b"").unwrap();
        self.wire.push(Epoch {
            commit: committed.commit,
            provisional_context: provisional.encoded(),
            context: public.group_context().encoded(),
            tree: public.export_tree(),
            depth: public.depth(),
            message,
        });
        self.hoard();
        let mut witness = Hoard::default();
        let stored = self.member(if leaf == 3 { 6 } else { 3 });
        stored.save().unwrap();
        let stored = stored.store.clone();
        witness.keep(stored.values().map(Vec::as_slice), &self.wire);
        self.witness.push(witness);
    }

    /// Adds whatever Eve now holds to the hoard.
    fn hoard(&mut self) {
        let is_eve = |client: &&mut Hawser| client.identity.credential == self.eve;
        let Some(eve) = self.members.iter_mut().chain(&mut self.invited).find(is_eve) else {
            return;
        };
        if eve.group.is_some() {
            eve.save().unwrap();
        }
        self.selves.extend(eve.group.clone());
        let package = eve.package.iter().map(|package| package.to_bytes());
        let pending = eve.pending.iter().map(|(_, pending)| pending.to_bytes());
        let updates = eve.updates.iter().map(|update| update.to_bytes());
        let apart: Vec<_> = package.chain(pending).chain(updates).collect();
        let stored = eve.store.values().map(Vec::as_slice);
        self.hoard.keep(stored.chain(apart.iter().map(AsRef::as_ref)), &self.wire);
    }
}
