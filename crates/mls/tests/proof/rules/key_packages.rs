//! Key packages (§10). Each is refused alone, in a commit, and by a member asked to commit it.

use hawser_mls::UnixTime;

use super::prelude::*;
use crate::peer::{Change, Registry};

#[track_caller]
fn refused(make: impl Fn(&Model) -> KeyPackage, expected: impl Into<Error> + Copy) {
    let mut scene = Scene::new();
    let package = make(&scene.model);
    let alone = hawser_mls::KeyPackage::from_bytes(&package.to_message());
    let alone = alone.and_then(|package| package.validate(UnixTime(NOW), &Registry));
    assert_eq!(alone.err(), Some(expected.into()));
    assert_eq!(refusal(scene.member.commit(&[Change::Add(package.to_message())])), expected.into());
    scene.refuses(Draft::of([Add(package)]), expected);
}

/// A package that is changed and then signed.
fn changed(change: impl Fn(&mut KeyPackage)) -> impl Fn(&Model) -> KeyPackage {
    move |model| edit(&change).apply(model.package(|_| ())).signed()
}

fn living(not_before: u64, not_after: u64) -> impl Fn(&Model) -> KeyPackage {
    move |model| model.package(|leaf| leaf.source = Source::KeyPackage { not_before, not_after })
}

#[test]
fn s7_2_a_lifetime_is_no_longer_than_the_application_allows() {
    refused(living(NOW, NOW + 400 * 86_400 + 1), Violation::LifetimeTooLong);
    refused(living(0, u64::MAX), Violation::LifetimeTooLong);
}

#[test]
fn s7_3_the_time_is_within_a_key_packages_lifetime() {
    refused(living(NOW - 100, NOW - 1), Violation::Lifetime);
    refused(living(NOW + 1, NOW + 100), Violation::Lifetime);
    refused(living(NOW + 1, NOW - 1), Violation::Lifetime);
    let mut scene = Scene::new();
    scene.accepts(Draft::of([Add(living(NOW, NOW)(&scene.model))]));
}

#[test]
fn s10_an_init_key_is_a_key_of_the_suite() {
    refused(changed(|package| package.init_key.truncate(31)), Violation::PublicKey);
    refused(changed(|package| package.init_key.fill(0)), Violation::PublicKey);
}

#[test]
fn s10_a_leaf_in_a_key_package_has_that_source() {
    for source in [Source::Update, Source::Commit { parent_hash: vec![] }] {
        refused(|model| model.package(|leaf| leaf.source = source.clone()), Violation::LeafSource);
    }
}

#[test]
fn s10_1_a_key_package_has_the_groups_version() {
    refused(changed(|package| package.version = 2), Malformed::Version);
}

#[test]
fn s10_1_a_key_package_has_the_groups_cipher_suite() {
    refused(changed(|package| package.suite = 3), Violation::CipherSuite);
}

#[test]
fn s10_1_a_key_package_is_signed_by_its_leafs_key() {
    refused(changed(|package| package.leaf.signer = signer()), Violation::KeyPackageSignature);
}

#[test]
fn s10_1_an_init_key_is_not_the_leafs_encryption_key() {
    let reuse = |package: &mut KeyPackage| package.init_key = package.leaf.encryption_key.clone();
    refused(changed(reuse), Violation::InitKeyReused);
}

#[test]
fn s13_4_a_key_package_has_one_extension_of_a_type() {
    let twice = |package: &mut KeyPackage| package.extensions = vec![(TOPIC, vec![]); 2];
    refused(changed(twice), Malformed::DuplicateExtension);
}

#[test]
fn s13_4_unknown_extensions_of_a_key_package_are_ignored() {
    let mut scene = Scene::new();
    let package = changed(|package| package.extensions = vec![(0x2A2A, fresh())])(&scene.model);
    scene.accepts(Draft::of([Add(package)]));
}
