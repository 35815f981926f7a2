//! Single proposals (§12.1). Each is refused on arrival, by reference and by value.

use super::prelude::*;

#[track_caller]
fn refused(make: impl Fn(&Model) -> Proposal, expected: impl Into<Error> + Copy) {
    let mut scene = Scene::new();
    let proposed = scene.model.propose(1, make(&scene.model));
    scene.refuses_message(&proposed.message, expected);
    scene.refuses(Draft::of([proposed.proposal.clone()]), expected);
    scene.refuses(Draft::citing([proposed]), expected);
}

#[track_caller]
fn refused_frame(change: impl Fn(&mut Frame), expected: impl Into<Error> + Copy) {
    let mut scene = Scene::new();
    let proposed = scene.model.propose_as(Sender::Member(1), Remove(2), change);
    scene.refuses_message(&proposed.message, expected);
    scene.refuses(Draft::citing([proposed]), expected);
}

#[test]
fn s12_1_a_proposal_is_signed_by_its_sender() {
    refused_frame(|frame| frame.signer = signer(), Violation::MessageSignature);
}

#[test]
fn s12_1_a_proposal_is_for_this_group() {
    refused_frame(|frame| frame.group_id = fresh(), Error::WrongGroup);
}

#[test]
fn s12_1_a_proposal_is_for_the_current_epoch() {
    let mut scene = Scene::new();
    let proposed = scene.model.propose(1, Remove(2));
    scene.accepts(Draft::by(0));
    let stale = Error::WrongEpoch { current: 4, found: 3 };
    scene.refuses_message(&proposed.message, stale);
    scene.refuses(Draft::citing([proposed]), stale);
}

#[test]
fn s12_1_3_a_remove_names_a_leaf_that_is_not_blank() {
    for leaf in [BLANK, 8, u32::MAX] {
        refused(|_| Remove(leaf), Violation::RemovesBlankLeaf);
    }
}

#[test]
fn s12_1_4_a_psk_nonce_is_as_long_as_the_hash() {
    for length in [0, 31, 33] {
        let resize = edit(|psk: &mut Key| psk.nonce.resize(length, 1));
        refused(|_| Psk(resize.apply(Key::external(PSKS[0]))), Violation::PskNonce);
    }
}

#[test]
fn s12_1_4_a_resumption_psk_is_not_one_for_reinitialising_or_branching() {
    for usage in [2, 3] {
        refused(|model| Psk(model.resumption(usage)), Violation::PskUsage);
    }
    let mut scene = Scene::new();
    scene.accepts(Draft::of([Psk(scene.model.resumption(1))]));
}

/// The engine refuses every ReInit, which covers one to an older version (§12.1.5) and one among
/// other proposals (§12.2).
#[test]
fn s12_1_5_a_reinit_is_refused() {
    for version in [0, 1] {
        refused(|_| ReInit { version }, Violation::ReInit);
    }
}

#[test]
fn s12_1_6_an_external_init_is_only_for_an_external_commit() {
    refused(Model::external_init, Violation::ExternalInit);
}

#[test]
fn s12_1_7_every_member_has_newly_required_capabilities() {
    for extension in
        [required(&[NOVEL], &[], &[]), required(&[], &[NOVEL], &[]), required(&[], &[], &[2])]
    {
        refused(|_| Extensions(vec![extension.clone()]), Violation::MissingCapability);
    }
}

#[test]
fn s12_1_7_default_types_may_be_required_without_being_listed() {
    let defaults = required(&[1, 2, 3, 4, 5], &[1, 2, 3, 4, 5, 6, 7], &[1]);
    Scene::new().accepts(Draft::of([Extensions(vec![defaults])]));
}

#[test]
fn s12_1_7_required_capabilities_and_external_senders_are_well_formed() {
    for kind in [3, 5] {
        refused(|_| Extensions(vec![(kind, vec![9])]), Malformed::Truncated);
    }
}

#[test]
fn s13_2_a_proposal_is_of_a_type_that_every_member_supports() {
    refused(|_| Unknown(NOVEL), Malformed::Discriminant);
}

#[test]
fn s13_4_every_member_supports_a_new_extension() {
    refused(|_| Extensions(vec![(NOVEL, vec![])]), Violation::MissingCapability);
}

#[test]
fn s13_4_a_group_has_one_extension_of_a_type() {
    refused(|_| Extensions(vec![(TOPIC, vec![]); 2]), Malformed::DuplicateExtension);
}
