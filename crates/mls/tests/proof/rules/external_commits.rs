//! External commits (§12.2, §12.4.3.2).

use super::prelude::*;

/// An external commit by `leaf`, with an ExternalInit and these proposals.
fn entering(model: &Model, leaf: Leaf, more: &[Proposal]) -> Draft<'static> {
    Draft { outsider: Some(leaf), ..Draft::of([&[model.external_init()], more].concat()) }
}

fn stranger(model: &Model, more: &[Proposal]) -> Draft<'static> {
    entering(model, model.stranger(), more)
}

#[test]
fn s8_3_an_external_commit_uses_the_init_secret_that_it_sends() {
    let mut scene = Scene::new();
    let ExternalInit { kem_output, .. } = scene.model.external_init() else { unreachable!() };
    let by_value = vec![ExternalInit { kem_output, init_secret: scene.model.secret("init") }];
    scene.refuses(Draft { by_value, ..stranger(&scene.model, &[]) }, Unreadable::ConfirmationTag);
    scene.accepts(stranger(&scene.model, &[]));
}

#[test]
fn s8_3_an_external_init_holds_a_kem_output() {
    let mut scene = Scene::new();
    for kem_output in [vec![], vec![0; 32]] {
        let by_value = vec![ExternalInit { kem_output, init_secret: fresh() }];
        scene.refuses(Draft { by_value, ..stranger(&scene.model, &[]) }, Violation::PublicKey);
    }
}

#[test]
fn s12_2_an_external_commit_has_exactly_one_external_init() {
    let mut scene = Scene::new();
    scene.refuses(
        Draft { by_value: vec![], ..stranger(&scene.model, &[]) },
        Violation::ExternalInit,
    );
    scene.refuses(stranger(&scene.model, &[scene.model.external_init()]), Violation::ExternalInit);
}

#[test]
fn s12_2_an_external_commit_has_at_most_one_remove() {
    let mut scene = Scene::new();
    let draft = entering(&scene.model, scene.model.tree.leaf(2).clone(), &[Remove(2), Remove(3)]);
    scene.refuses(draft, Violation::ExternalCommitProposal);
}

#[test]
fn s12_2_an_external_commit_removes_only_an_old_version_of_its_author() {
    let mut scene = Scene::new();
    scene.refuses(stranger(&scene.model, &[Remove(2)]), Violation::CredentialSuccessor);
    let old = scene.model.tree.leaf(2).clone();
    let stale = Leaf { credential: cat![old.credential, b"#stale"], ..old.clone() };
    scene.refuses(entering(&scene.model, stale, &[Remove(2)]), Violation::CredentialSuccessor);
    scene.accepts(entering(&scene.model, old, &[Remove(2)]));
}

#[test]
fn s12_2_a_resync_changes_the_encryption_key() {
    let mut scene = Scene::new();
    let old = scene.model.tree.leaf(2).clone();
    let leaf = edit(|leaf: &mut Leaf| leaf.encryption_key = old.encryption_key.clone());
    let draft = Draft { leaf, ..entering(&scene.model, old.clone(), &[Remove(2)]) };
    scene.refuses(draft, Violation::UnchangedEncryptionKey);
}

#[test]
fn s12_2_a_member_enters_again_only_by_removing_itself() {
    let mut scene = Scene::new();
    let again = Leaf::new(&scene.model.tree.leaf(2).credential, NOW);
    scene.refuses(entering(&scene.model, again, &[]), Violation::DuplicateMember);
}

#[test]
fn s12_2_an_external_commit_has_no_other_proposal_but_psks() {
    let mut scene = Scene::new();
    let model = scene.model.clone();
    let update = Update(model.updated(0, |_| ()));
    for other in [Add(model.package(|_| ())), update, Extensions(vec![]), ReInit { version: 1 }] {
        scene.refuses(stranger(&model, &[other]), Violation::ExternalCommitProposal);
    }
    scene.accepts(stranger(&model, &PSKS.map(|name| Psk(Key::external(name)))));
}

#[test]
fn s12_4_3_2_an_external_commit_has_a_path() {
    let mut scene = Scene::new();
    scene
        .refuses(Draft { omit_path: true, ..stranger(&scene.model, &[]) }, Violation::PathRequired);
}

#[test]
fn s12_4_3_2_an_external_commit_cites_no_proposal() {
    let mut scene = Scene::new();
    let by_reference = vec![scene.model.propose(1, Psk(Key::external(PSKS[0])))];
    let draft = Draft { by_reference, ..stranger(&scene.model, &[]) };
    scene.refuses(draft, Violation::ExternalCommitProposal);
}

#[test]
fn s12_4_3_2_an_external_commit_is_signed_by_the_leaf_in_its_path() {
    let mut scene = Scene::new();
    let frame = edit(|frame: &mut Frame| frame.signer = signer());
    scene.refuses(Draft { frame, ..stranger(&scene.model, &[]) }, Violation::MessageSignature);
}

#[test]
fn s12_4_3_2_a_joiner_takes_the_leftmost_free_leaf() {
    let mut scene = Scene::new();
    let before = scene.model.clone();
    let signed_leaf = edit(|leaf: &mut Leaf| leaf.sign(&before.context.group_id, 8));
    scene.refuses(Draft { signed_leaf, ..stranger(&before, &[]) }, Violation::LeafSignature);
    // The second finds the tree full, and doubles it.
    scene.accepts(stranger(&scene.model, &[]));
    scene.accepts(stranger(&scene.model, &[]));
}

#[test]
fn s12_4_3_2_a_joiner_needs_a_signed_group_info_with_a_usable_external_key() {
    let Doorstep { model, mut member, .. } = Doorstep::new();
    let mut join = |change: &dyn Fn(&mut GroupInfo)| {
        let info = edit(change).apply(model.group_info(0)).to_message();
        member.join_externally(&info, &model.tree.encode(), None)
    };
    assert_eq!(refusal(join(&|info| info.signer = signer())), Violation::GroupInfoSignature.into());
    assert_eq!(refusal(join(&|info| info.extensions.clear())), Missing::ExternalPub.into());
    let useless = |info: &mut GroupInfo| info.extensions[0].1 = opaque(&[0; 32]);
    assert_eq!(refusal(join(&useless)), Missing::ExternalPub.into());
    join(&|_| ()).unwrap();
}
