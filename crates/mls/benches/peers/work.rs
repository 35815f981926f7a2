//! The work that each implementation does, and how it is timed.
//!
//! The member under test sits at leaf 1. `process_commit` is a rotation from the other half of the
//! tree, as half of all commits are. `process_sibling_commit` is the worst case, a rotation from
//! leaf 0, for which the member derives a key at every level.

use std::time::Instant;

use crate::model::Model;
use crate::model::commit::{Draft, PathNode};
use crate::model::crypto::fresh_key;
use crate::model::leaf::KeyPackage;
use crate::model::proposal::Proposal;
use crate::model::welcome::Invitation;
use crate::model::wire::edit;
use crate::peer::{EXPORT, New, Outcome, Peer, Received, now};
use crate::report::{Report, Samples};

const JOINS: usize = 5;
const COMMITS: usize = 62;
const MESSAGES: u32 = 400;
const TEXT: [u8; 200] = [b'x'; 200];

/// A group with leaf 1 free. Every parent is filled, as in a group whose members have all
/// committed. A `sparse` one fills only those that the measured commits encrypt to.
pub(crate) fn group(members: u32, sparse: bool) -> Model {
    let mut group = Model::new(members.into(), members, now());
    let (id, tree) = (&group.context.group_id, &mut group.tree);
    if sparse {
        let levels = 0..members.next_power_of_two().ilog2();
        for leaf in levels.flat_map(|level| [0, far(members)].map(|leaf| leaf ^ 1 << level)) {
            let keys: Vec<_> = tree.filtered_path(leaf).iter().map(|_| fresh_key()).collect();
            tree.rekey(id, leaf, &keys);
        }
    } else {
        tree.rekey_all(id);
    }
    tree.remove(1);
    group
}

pub(crate) fn far(members: u32) -> u32 {
    members.next_power_of_two() / 2
}

pub(crate) fn run(group: &Model, members: u32, new: New, report: &mut Report) -> Outcome<()> {
    let name = new(b"").name();
    let (mut joins, mut last) = (Samples::default(), None);
    for _ in 0..JOINS {
        let mut peer = new(b"member under test");
        let package = KeyPackage::from_message(&peer.key_package()?);
        let added = group.commit(&Draft::of([Proposal::Add(package)]));
        let (welcome, tree) = (added.welcome(&Invitation::default()), added.next.tree.encode());
        time(&mut *peer, Saving::After, &mut joins, |peer| peer.join(&welcome, &tree))?;
        check(&*peer, &added.next)?;
        last = Some((peer, added.next));
    }
    report.time(name, "join", members, &joins);
    let (mut peer, mut group) = last.expect("a join");
    let peer = &mut *peer;

    for (op, committer) in [("process_commit", far(members)), ("process_sibling_commit", 0)] {
        let commits = rotations(&mut group, committer);
        let samples = repeat(peer, COMMITS, |peer, turn| peer.receive(&commits[turn]))?.1;
        check(peer, &group)?;
        report.time(name, op, members, &samples);
    }

    let messages = conversation(&group, members);
    let (texts, samples) =
        repeat(peer, messages.len(), |peer, turn| peer.receive(&messages[turn]))?;
    for (text, turn) in texts.into_iter().zip(0..) {
        let sender = sender(turn, members);
        assert_eq!(text, Received::Text { sender, text: TEXT.into(), aad: vec![] });
    }
    report.time(name, "decrypt", members, &samples);

    let mut samples = Samples::default();
    for turn in 0..COMMITS {
        let saving = if turn < COMMITS / 2 { Saving::Skip } else { Saving::Measure };
        let built = time(peer, saving, &mut samples, |peer| peer.commit(&[]))?;
        // A level costs 82 bytes for each ciphertext and 35 for its key.
        assert!(built.commit.len() < 500 + 120 * group.tree.leaves.len().ilog2() as usize);
        peer.discard()?;
        if turn + 1 >= COMMITS / 2 {
            peer.save()?;
        }
    }
    report.time(name, "build_commit", members, &samples);

    let freed = -allocation_counter::measure(|| peer.unload()).bytes_current;
    report.memory(name, "memory", members, freed as usize);
    Ok(())
}

/// Takes `group` through a run of rotations by `committer`, each with one ciphertext a level.
pub(crate) fn rotations(group: &mut Model, committer: u32) -> Vec<Vec<u8>> {
    let levels = group.tree.leaves.len().ilog2() as usize;
    let path = edit(|path: &mut Vec<PathNode>| {
        assert!(path.len() == levels && path.iter().all(|node| node.secrets.len() == 1));
    });
    let draft = Draft { path, ..Draft::by(committer) };
    let rotate = |_| {
        let forged = group.commit(&draft);
        *group = forged.next;
        forged.message
    };
    (0..COMMITS).map(rotate).collect()
}

/// Twenty senders spread over the tree take turns.
pub(crate) fn conversation(group: &Model, members: u32) -> Vec<Vec<u8>> {
    (0..MESSAGES).map(|turn| group.say(sender(turn, members), turn / 20, &TEXT)).collect()
}

fn sender(turn: u32, members: u32) -> u32 {
    2 + turn % 20 * (members - 2) / 20
}

#[derive(Clone, Copy, PartialEq)]
enum Saving {
    /// Times the call, and saves nothing.
    Skip,
    /// Times the call and the save together.
    Measure,
    /// Does both in one run.
    After,
}

/// Times the first half of the calls without saving, since a library's save of megabytes would
/// empty the cache before each. Saves after each call of the second half.
fn repeat<T>(
    peer: &mut dyn Peer,
    count: usize,
    call: impl Fn(&mut dyn Peer, usize) -> Outcome<T>,
) -> Outcome<(Vec<T>, Samples)> {
    let (mut outputs, mut samples) = (vec![], Samples::default());
    for turn in 0..count {
        if turn == count / 2 {
            peer.save()?;
        }
        let saving = if turn < count / 2 { Saving::Skip } else { Saving::Measure };
        outputs.push(time(peer, saving, &mut samples, |peer| call(peer, turn))?);
    }
    Ok((outputs, samples))
}

fn time<T>(
    peer: &mut dyn Peer,
    saving: Saving,
    samples: &mut Samples,
    call: impl FnOnce(&mut dyn Peer) -> Outcome<T>,
) -> Outcome<T> {
    let (saving_before, start) = (peer.time_spent_saving(), Instant::now());
    let output = call(peer)?;
    if saving != Saving::Measure {
        samples.without_save.push(start.elapsed() - (peer.time_spent_saving() - saving_before));
    }
    if saving != Saving::Skip {
        let bytes = peer.save()?;
        samples.with_save.push(start.elapsed());
        samples.bytes.push(bytes);
    }
    Ok(output)
}

fn check(peer: &dyn Peer, group: &Model) -> Outcome<()> {
    assert_eq!(peer.export()?, group.export(EXPORT.0, EXPORT.1, EXPORT.2), "{}", peer.name());
    Ok(())
}
