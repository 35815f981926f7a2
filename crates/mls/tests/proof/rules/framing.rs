//! Who may send what, and how it is authenticated (§6, §6.1, §6.2).

use super::prelude::*;

#[track_caller]
fn refuses_frame(change: impl Fn(&mut Frame), expected: impl Into<Error>) {
    Scene::new().refuses(Draft { frame: edit(change), ..Draft::by(0) }, expected);
}

/// A scene whose group accepts proposals from the owner of the returned leaf.
fn with_external_sender() -> (Scene, Leaf) {
    let mut scene = Scene::new();
    let service = scene.model.stranger();
    scene.accepts(Draft::of([Extensions(vec![external_sender(&service)])]));
    (scene, service)
}

fn signed_by(leaf: &Leaf) -> impl Fn(&mut Frame) {
    |frame| frame.signer = leaf.signer.clone()
}

#[test]
fn s6_application_data_is_never_public() {
    let mut scene = Scene::new();
    let frame = Frame { wire_format: PUBLIC, ..scene.model.text(0, b"in the clear") };
    let message = scene.model.protect(&frame, &frame.signature());
    scene.refuses_message(&message, Violation::ContentType);
    assert_eq!(
        scene.member.group_mut().decrypt(&message).err(),
        Some(Malformed::WireFormat.into())
    );
}

#[test]
fn s6_a_commit_names_this_group() {
    refuses_frame(|frame| frame.group_id = fresh(), Error::WrongGroup);
}

#[test]
fn s6_1_a_member_signs_with_the_key_at_its_leaf() {
    let mut scene = Scene::new();
    let other = scene.model.tree.leaf(1).clone();
    let frame = edit(signed_by(&other));
    scene.refuses(Draft { frame, ..Draft::by(0) }, Violation::MessageSignature);
}

#[test]
fn s6_1_a_member_that_changes_its_key_signs_that_commit_with_the_old_one() {
    let mut scene = Scene::new();
    let next = scene.model.stranger();
    let rekeyed = || Draft {
        leaf: edit(|leaf: &mut Leaf| leaf.take_signature_key_of(&next)),
        ..Draft::by(0)
    };
    scene
        .refuses(Draft { frame: edit(signed_by(&next)), ..rekeyed() }, Violation::MessageSignature);
    scene.accepts(rekeyed());
    scene.accepts(Draft::by(0));
}

#[test]
fn s6_1_a_member_signs_the_group_context_too() {
    refuses_frame(|frame| frame.context.clear(), Violation::MessageSignature);
    refuses_frame(|frame| frame.context[60] ^= 1, Violation::MessageSignature);
}

#[test]
fn s6_1_a_member_sender_is_a_leaf_that_is_not_blank() {
    for leaf in [BLANK, 8, u32::MAX] {
        refuses_frame(|frame| frame.sender = Sender::Member(leaf), Violation::UnknownSender);
    }
}

#[test]
fn s6_1_an_external_sender_signs_with_its_listed_key() {
    let (mut scene, service) = with_external_sender();
    let forged = scene.model.propose_as(Sender::External(0), Remove(2), |_| ());
    scene.refuses(Draft::citing([forged]), Violation::MessageSignature);
    let honest = scene.model.propose_as(Sender::External(0), Remove(2), signed_by(&service));
    scene.accepts(Draft::citing([honest]));
}

#[test]
fn s6_1_an_external_sender_sends_only_proposals() {
    let (mut scene, service) = with_external_sender();
    let frame = edit(|frame: &mut Frame| {
        (frame.sender, frame.signer) = (Sender::External(0), service.signer.clone());
    });
    scene.refuses(Draft { frame, ..Draft::by(0) }, Violation::SenderType);
}

#[test]
fn s6_1_a_new_member_commit_sender_sends_only_commits() {
    let mut scene = Scene::new();
    let package = scene.model.package(|_| ());
    let sign = signed_by(&package.leaf);
    let proposed = scene.model.propose_as(Sender::NewMemberCommit, Add(package.clone()), sign);
    scene.refuses(Draft::citing([proposed]), Violation::SenderType);
}

#[test]
fn s6_1_a_new_member_proposal_is_an_add() {
    let mut scene = Scene::new();
    let proposed = scene.model.propose_as(Sender::NewMemberProposal, Remove(2), |_| ());
    scene.refuses(Draft::citing([proposed]), Violation::SenderType);
    refuses_frame(|frame| frame.sender = Sender::NewMemberProposal, Violation::SenderType);
}

#[test]
fn s6_1_a_new_member_proposal_is_signed_by_the_client_that_it_adds() {
    let mut scene = Scene::new();
    let (sender, package) = (Sender::NewMemberProposal, scene.model.package(|_| ()));
    let forged = scene.model.propose_as(sender, Add(package.clone()), |_| ());
    scene.refuses(Draft::citing([forged]), Violation::MessageSignature);
    let honest = scene.model.propose_as(sender, Add(package.clone()), signed_by(&package.leaf));
    scene.accepts(Draft::citing([honest]));
}

#[test]
fn s6_2_a_commit_has_a_valid_membership_tag() {
    let mut scene = Scene::new();
    let mut forged = scene.model.commit(&Draft::by(0));
    *forged.message.last_mut().unwrap() ^= 1;
    scene.refuses_forged(&forged, Unreadable::MembershipTag);
    forged.message.truncate(forged.message.len() - 33);
    forged.message.push(0);
    scene.refuses_forged(&forged, Unreadable::MembershipTag);
}

#[test]
fn s6_2_a_cited_proposal_has_a_valid_membership_tag() {
    let mut scene = Scene::new();
    let mut proposed = scene.model.propose(1, Remove(2));
    *proposed.message.last_mut().unwrap() ^= 1;
    scene.refuses(Draft::citing([proposed]), Unreadable::MembershipTag);
}

#[test]
fn s6_2_a_commit_that_removes_the_receiver_has_a_valid_membership_tag() {
    let mut scene = Scene::new();
    let mut forged = scene.model.commit(&Draft::of([Remove(ME)]));
    *forged.message.last_mut().unwrap() ^= 1;
    scene.refuses_forged(&forged, Unreadable::MembershipTag);
}

#[test]
fn s12_1_8_an_external_sender_is_listed_in_the_group_context() {
    let (mut scene, service) = with_external_sender();
    let unlisted = scene.model.propose_as(Sender::External(1), Remove(2), signed_by(&service));
    scene.refuses(Draft::citing([unlisted]), Violation::UnknownSender);
    scene.accepts(Draft::of([Extensions(vec![])]));
    let delisted = scene.model.propose_as(Sender::External(0), Remove(2), signed_by(&service));
    scene.refuses(Draft::citing([delisted]), Violation::UnknownSender);
}

#[test]
fn s12_1_8_an_external_sender_proposes_no_update_or_external_init() {
    let (mut scene, service) = with_external_sender();
    let model = scene.model.clone();
    let propose = |proposal| model.propose_as(Sender::External(0), proposal, signed_by(&service));
    scene
        .refuses(Draft::citing([propose(Update(model.updated(1, |_| ())))]), Violation::SenderType);
    scene.refuses(Draft::citing([propose(model.external_init())]), Violation::ExternalInit);
    let allowed = [Add(model.package(|_| ())), Psk(Key::external(PSKS[0])), Extensions(vec![])];
    scene.accepts(Draft::citing(allowed.map(propose)));
}

#[test]
fn s12_4_2_a_commit_is_for_the_current_epoch() {
    for found in [2, 4] {
        refuses_frame(|frame| frame.epoch = found, Error::WrongEpoch { current: 3, found });
    }
}

#[test]
fn s12_4_2_a_commit_has_a_valid_confirmation_tag() {
    let mut scene = Scene::new();
    scene.refuses(Draft { confirmation_tag: flip(), ..Draft::by(0) }, Unreadable::ConfirmationTag);
    let confirmation_tag = edit(Vec::clear);
    scene.refuses(Draft { confirmation_tag, ..Draft::by(0) }, Malformed::Truncated);
}
