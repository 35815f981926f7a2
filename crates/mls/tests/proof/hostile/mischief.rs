//! Histories of well-formed, correctly signed commits that are as likely to be invalid as not.
//!
//! Nothing here knows which should be refused. It checks that what one party accepts is safe for
//! the others: the member follows whatever the relay accepts, to the model's tree and secrets, and
//! a newcomer who validates that tree from nothing accepts it too.

use hawser_mls::{Error, GroupInfo, PublicGroup};

use crate::dice::Dice;
use crate::model::Model;
use crate::model::commit::{Draft, Forged};
use crate::model::crypto::fresh;
use crate::model::leaf::{Leaf, Source, TOPIC};
use crate::model::proposal::{Proposal, Psk, required};
use crate::model::wire::edit;
use crate::peer::{EXPORT, PSKS, Peer, Received, Registry};
use crate::scene::{ME, Scene, refusal};

/// Plays one commit, and returns the relay's verdict on it.
pub(crate) fn play(scene: &mut Scene, dice: &mut Dice) -> Result<(), Error> {
    let forged = forge(&scene.model, dice);
    judge(scene, forged, dice.one_in(8))
}

fn judge(scene: &mut Scene, forged: Forged, reload: bool) -> Result<(), Error> {
    let view = match scene.validate(&forged) {
        Ok(view) => view,
        Err(error) => {
            assert_eq!(refusal(scene.deliver(&forged)), error);
            return Err(error);
        }
    };
    let tree = forged.next.tree.encode();
    assert!(view.export_tree() == tree, "the relay's tree is not the model's");
    let info = GroupInfo::from_bytes(&forged.next.group_info(forged.committer).to_message());
    PublicGroup::new(&info.unwrap(), Some(&tree), &Registry).expect("a newcomer accepts the tree");
    if scene.deliver(&forged).expect("the member follows the relay") == Received::Commit {
        assert_eq!(
            scene.member.export().unwrap(),
            forged.next.export(EXPORT.0, EXPORT.1, EXPORT.2)
        );
        (scene.view, scene.model) = (view, forged.next);
        scene.member.save().unwrap();
        if reload {
            scene.member.load(&[]).unwrap();
        }
    }
    Ok(())
}

fn forge(model: &Model, dice: &mut Dice) -> Forged {
    let width = model.tree.leaves.len() as u32;
    let others: Vec<_> = (0..width)
        .filter(|&leaf| leaf != ME && model.tree.key(2 * leaf as usize).is_some())
        .collect();
    let mut draft = Draft::by(dice.pick(&others));
    if dice.one_in(6) {
        let old = dice.pick(&others);
        let resync = dice.one_in(2);
        draft.outsider = Some(if resync { model.tree.leaf(old).clone() } else { model.stranger() });
        draft.by_value.push(model.external_init());
        draft.by_value.extend(resync.then_some(Proposal::Remove(old)));
    }
    for _ in 0..dice.below(if draft.outsider.is_some() { 2 } else { 5 }) {
        let proposer = dice.pick(&others);
        let proposal = proposal(model, proposer, dice);
        if matches!(proposal, Proposal::Update(_)) || dice.one_in(3) {
            draft.by_reference.push(model.propose(proposer, proposal));
        } else {
            draft.by_value.push(proposal);
        }
    }
    // The model cannot make a path from a leaf that is no longer in its tree.
    let removes_author = |proposal: &Proposal| matches!(proposal, Proposal::Remove(leaf) if *leaf == draft.committer);
    let cited = draft.by_reference.iter().map(|cited| &cited.proposal);
    let orphaned = draft.outsider.is_none() && cited.chain(&draft.by_value).any(removes_author);
    draft.omit_path = orphaned || dice.one_in(5);
    draft.leaf = edit(quirk(model, dice));
    model.commit(&draft)
}

fn proposal(model: &Model, proposer: u32, dice: &mut Dice) -> Proposal {
    let crowded = model.tree.leaves.iter().flatten().count() > 20;
    match dice.below(12) {
        0..3 if !crowded => Proposal::Add(model.package(quirk(model, dice))),
        0..7 => Proposal::Remove(dice.below(model.tree.leaves.len() + 1) as u32),
        7..9 => Proposal::Update(model.updated(proposer, quirk(model, dice))),
        9 => Proposal::Psk(Psk::external(dice.pick(&PSKS))),
        10 => Proposal::Psk(model.resumption(dice.pick(&[1, 1, 2]))),
        _ => {
            let choices =
                [(TOPIC, fresh()), required(&[TOPIC], &[], &[]), required(&[], &[], &[2])];
            Proposal::Extensions((0..dice.below(3)).map(|_| dice.pick(&choices)).collect())
        }
    }
}

/// A change to a leaf, most often none, that takes something from another leaf or node.
fn quirk(model: &Model, dice: &mut Dice) -> impl Fn(&mut Leaf) + use<> {
    let leaves: Vec<_> = model.tree.leaves.iter().flatten().collect();
    let other = dice.pick(&leaves).clone();
    let key = model.tree.key(dice.below(2 * model.tree.leaves.len() - 1));
    let kind = dice.below(32);
    move |leaf| match kind {
        1 => leaf.encryption_key = key.clone().unwrap_or_default(),
        2 if other.credential != b"me" => leaf.take_signature_key_of(&other),
        3 => leaf.credential = other.credential.clone(),
        4 => leaf.credential.extend(b"#again"),
        5 => leaf.take_signature_key_of(&Leaf::new(b"", 86_400)),
        6 => leaf.extension_types.clear(),
        7 | 8 => leaf.extension_types = vec![TOPIC],
        9 => leaf.extensions = vec![(TOPIC, vec![])],
        10 => leaf.source = other.source.clone(),
        11 => leaf.source = Source::Update,
        _ => {}
    }
}
