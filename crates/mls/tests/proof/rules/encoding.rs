//! The presentation language (§2.1). Each fault is inside the signed content of a commit.

use super::prelude::*;

/// An honest commit starts with an empty list of proposals and a flag that says it has a path.
#[track_caller]
fn refuses_content(change: impl Fn(&mut Vec<u8>), expected: Malformed) {
    let frame = edit(|frame: &mut Frame| change(&mut frame.content));
    Scene::new().refuses(Draft { frame, ..Draft::by(0) }, expected);
}

#[test]
fn s2_1_1_an_optional_is_flagged_by_zero_or_one() {
    refuses_content(|content| content[1] = 2, Malformed::Discriminant);
}

#[test]
fn s2_1_2_a_length_is_in_its_shortest_form() {
    refuses_content(|content| content.insert(0, 0x40), Malformed::Length);
    refuses_content(|content| *content = cat![[0x80, 0, 0], content], Malformed::Length);
}

#[test]
fn s2_1_2_a_length_never_starts_with_two_set_bits() {
    refuses_content(
        |content| *content = cat![[0xC0, 0, 0, 0, 0, 0, 0], content],
        Malformed::Length,
    );
}

#[test]
fn s2_1_2_a_vector_ends_within_its_message() {
    let claims_a_gigabyte =
        |content: &mut Vec<u8>| *content = cat![[0xBF, 0xFF, 0xFF, 0xFF], content];
    refuses_content(claims_a_gigabyte, Malformed::Truncated);
}

#[test]
fn s6_nothing_follows_a_message() {
    let mut scene = Scene::new();
    let mut forged = scene.model.commit(&Draft::by(0));
    forged.message.push(0);
    scene.refuses_forged(&forged, Malformed::TrailingBytes);
}

#[test]
fn s6_a_message_is_of_version_1_0() {
    let mut scene = Scene::new();
    let mut forged = scene.model.commit(&Draft::by(0));
    forged.message[1] = 2;
    scene.refuses_forged(&forged, Malformed::Version);
}

#[test]
fn s12_4_a_proposal_is_given_by_value_or_by_reference() {
    let third_kind = |content: &mut Vec<u8>| *content = cat![opaque(&[3, 0]), content[1..]];
    refuses_content(third_kind, Malformed::Discriminant);
}
