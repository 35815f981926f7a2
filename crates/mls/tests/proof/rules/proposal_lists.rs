//! Proposals that are each valid, but not together (§12.2, §12.3, §12.4).

use super::prelude::*;
use crate::model::message::Proposed;

fn update(model: &Model, leaf: u32) -> Proposed {
    model.propose(leaf, Update(model.updated(leaf, |_| ())))
}

#[test]
fn s8_4_psks_can_be_counted_in_sixteen_bits() {
    let psks: Vec<_> = (0..1 << 16).map(|_| Psk(Key::external(PSKS[0]))).collect();
    Scene::new().refuses(Draft::of(psks), Malformed::TooLarge);
}

#[test]
fn s12_2_a_commit_has_no_update_by_its_author() {
    let mut scene = Scene::new();
    let own = update(&scene.model, 0);
    scene.refuses(Draft::of([own.proposal.clone()]), Violation::UpdatesCommitter);
    scene.refuses(Draft::citing([own.clone()]), Violation::UpdatesCommitter);
    scene.accepts(Draft { committer: 1, ..Draft::citing([own]) });
}

#[test]
fn s12_2_a_commit_does_not_remove_its_author() {
    let mut scene = Scene::new();
    let removal = scene.model.propose(1, Remove(0));
    scene.refuses(Draft::of([Remove(0)]), Violation::RemovesCommitter);
    scene.refuses(Draft::citing([removal]), Violation::RemovesCommitter);
}

#[test]
fn s12_2_one_update_or_remove_applies_to_a_leaf() {
    let mut scene = Scene::new();
    let model = scene.model.clone();
    for draft in [
        Draft::of([Remove(2), Remove(2)]),
        Draft::citing([update(&model, 2), update(&model, 2)]),
        Draft::citing([update(&model, 2), model.propose(1, Remove(2))]),
        Draft::citing([model.propose(1, Remove(2)), update(&model, 2)]),
    ] {
        scene.refuses(draft, Violation::LeafChangedTwice);
    }
}

#[test]
fn s12_2_a_client_is_added_once() {
    let mut scene = Scene::new();
    let model = scene.model.clone();
    let first = model.package(|_| ());
    let and =
        |change: &dyn Fn(&mut Leaf)| Draft::of([Add(first.clone()), Add(model.package(change))]);
    let same_name = and(&|leaf| leaf.credential = first.leaf.credential.clone());
    scene.refuses(same_name, Violation::DuplicateMember);
    let same_signer = and(&|leaf| leaf.take_signature_key_of(&first.leaf));
    scene.refuses(same_signer, Violation::DuplicateSignatureKey);
    let same_key = and(&|leaf| leaf.encryption_key = first.leaf.encryption_key.clone());
    scene.refuses(same_key, Violation::DuplicateEncryptionKey);
}

#[test]
fn s12_2_a_member_is_added_again_only_if_it_is_removed() {
    let mut scene = Scene::new();
    let old = scene.model.tree.leaf(2).clone();
    let renamed = scene.model.package(|leaf| leaf.credential = old.credential.clone());
    scene.refuses(Draft::of([Add(renamed)]), Violation::DuplicateMember);
    let again = scene.model.package(|leaf| {
        leaf.credential = old.credential.clone();
        leaf.take_signature_key_of(&old);
    });
    scene.accepts(Draft::of([Add(again), Remove(2)]));
}

#[test]
fn s12_2_two_updates_do_not_share_a_key() {
    let mut scene = Scene::new();
    let (model, key) = (&scene.model, fresh_key());
    let updated = |index| model.updated(index, |leaf| leaf.encryption_key = key.clone());
    let updates = [1, 2].map(|index| model.propose(index, Update(updated(index))));
    scene.refuses(Draft::citing(updates), Violation::DuplicateEncryptionKey);
}

#[test]
fn s12_2_a_psk_is_named_once() {
    let mut scene = Scene::new();
    let psk = Psk(Key::external(PSKS[0]));
    scene.refuses(Draft::of([psk.clone(), psk.clone()]), Violation::DuplicatePsk);
    scene.accepts(Draft::of([psk, Psk(Key::external(PSKS[0]))]));
}

#[test]
fn s12_2_extensions_are_replaced_once() {
    let twice = Draft::of([Extensions(vec![]), Extensions(vec![])]);
    Scene::new().refuses(twice, Violation::ExtensionsChangedTwice);
}

#[test]
fn s12_3_new_extensions_bind_those_added_in_the_same_commit() {
    let mut scene = Scene::new();
    let unfit = Add(scene.model.package(|leaf| leaf.extension_types.clear()));
    let topic = Extensions(vec![(TOPIC, vec![])]);
    scene.refuses(Draft::of([unfit.clone(), topic.clone()]), Violation::MissingCapability);
    scene.accepts(Draft::of([topic]));
    scene.accepts(Draft::of([unfit, Extensions(vec![])]));
}

#[test]
fn s12_3_new_extensions_do_not_bind_those_removed_in_the_same_commit() {
    let mut scene = Scene::new();
    scene.accepts(Draft::of([Add(scene.model.package(|leaf| leaf.extension_types.clear()))]));
    let topic = Extensions(vec![(TOPIC, vec![])]);
    scene.refuses(Draft::of([topic.clone()]), Violation::MissingCapability);
    scene.accepts(Draft::of([topic, Remove(BLANK)]));
}

#[test]
fn s12_3_new_extensions_bind_the_authors_new_leaf_and_not_its_old_one() {
    let mut scene = Scene::new();
    let supporting =
        |types: &'static [u16]| edit(|leaf: &mut Leaf| leaf.extension_types = types.into());
    let topic = || Draft::of([Extensions(vec![(TOPIC, vec![])])]);
    scene.refuses(Draft { leaf: supporting(&[]), ..topic() }, Violation::MissingCapability);
    scene.accepts(Draft { leaf: supporting(&[]), ..Draft::by(0) });
    scene.accepts(Draft { leaf: supporting(&[TOPIC]), ..topic() });
}

#[test]
fn s12_3_a_remove_cannot_name_a_leaf_that_the_same_commit_fills() {
    let mut scene = Scene::new();
    let add = Add(scene.model.package(|_| ()));
    scene.refuses(Draft::of([add, Remove(BLANK)]), Violation::RemovesBlankLeaf);
}

#[test]
fn s12_3_psks_enter_the_key_schedule_in_the_order_listed() {
    let mut scene = Scene::new();
    let [cited, inline] = PSKS.map(|name| Psk(Key::external(name)));
    scene.accepts(Draft {
        by_value: vec![inline],
        ..Draft::citing([scene.model.propose(1, cited)])
    });
}

#[test]
fn s12_4_a_reference_names_a_proposal_that_was_sent() {
    let mut scene = Scene::new();
    let mut forged = scene.model.commit(&Draft::citing([scene.model.propose(1, Remove(2))]));
    forged.proposals = vec![scene.model.propose(3, Remove(2)).message];
    scene.refuses_forged(&forged, Violation::UnknownReference);
}

#[test]
fn s12_4_a_proposal_is_cited_once() {
    let mut scene = Scene::new();
    let removal = scene.model.propose(1, Remove(2));
    scene.refuses(Draft::citing([removal.clone(), removal]), Violation::UnknownReference);
}

#[test]
fn s12_4_2_every_psk_is_available() {
    let mut scene = Scene::new();
    let (id, secret) = (scene.model.context.group_id.clone(), scene.model.secret("resumption"));
    let before_joining = Key::resumption(1, &id, 1, secret.clone());
    let of_another_group = Key::resumption(1, b"another", 3, secret);
    for psk in [Key::external(b"unheard of"), before_joining, of_another_group] {
        scene.refuses(Draft::of([Psk(psk)]), Missing::Psk);
    }
}

#[test]
fn s12_4_2_a_psk_with_another_value_fails_the_confirmation() {
    let mut scene = Scene::new();
    let psk = edit(|psk: &mut Key| psk.secret = fresh()).apply(Key::external(PSKS[0]));
    scene.refuses(Draft::of([Psk(psk)]), Unreadable::ConfirmationTag);
}
