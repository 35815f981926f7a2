//! What each crate depends on.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use crate::tree::{assert_none, crates, files, read};

fn dependencies(folder: &Path, kind: &str) -> Vec<String> {
    let manifest: toml::Table = read(folder.join("Cargo.toml")).parse().unwrap();
    let table = manifest.get(kind).and_then(toml::Value::as_table);
    table.into_iter().flat_map(toml::Table::keys).cloned().collect()
}

/// The rows of the architecture's table: a crate, and those that it uses.
fn described() -> Vec<(String, BTreeSet<String>)> {
    let quoted = |cell: &str| Vec::from_iter(cell.split('`').skip(1).step_by(2).map(String::from));
    let row = |line: &str| match Vec::from_iter(line.split('|'))[..] {
        [_, name, _, uses, _] if name.contains("](crates/") || name.contains("](testing/") => {
            Some((quoted(name).pop()?, BTreeSet::from_iter(quoted(uses))))
        }
        _ => None,
    };
    read("ARCHITECTURE.md").lines().filter_map(row).collect()
}

#[test]
fn crates_use_exactly_those_that_the_architecture_lists() {
    let ours = |name: String| name.strip_prefix("hawser-").map(String::from);
    let actual = crates().into_iter().map(|folder| {
        let uses = dependencies(&folder, "dependencies").into_iter().filter_map(ours).collect();
        (folder.file_name().unwrap().to_string_lossy().into_owned(), uses)
    });
    assert_eq!(BTreeMap::from_iter(actual), BTreeMap::from_iter(described()));
}

#[test]
fn the_architecture_lists_each_crate_after_those_that_it_uses() {
    let mut listed = BTreeSet::new();
    for (name, uses) in described() {
        assert!(uses.is_subset(&listed), "{name} uses {uses:?}");
        listed.insert(name);
    }
}

#[test]
fn every_dependency_is_used() {
    let mut faults = Vec::new();
    for folder in crates() {
        let name = folder.file_name().unwrap().to_string_lossy();
        let users = [
            ("dependencies", files(folder.join("src"), "rs")),
            ("dev-dependencies", files(&folder, "rs")),
        ];
        for (kind, paths) in users {
            let code = String::from_iter(paths.iter().map(read));
            let is_named = |it: &str| {
                [format!("{it}::"), format!("use {it}")].iter().any(|text| code.contains(text))
            };
            // A crate depends on itself to turn features on for its tests.
            let unused = dependencies(&folder, kind)
                .into_iter()
                .filter(|it| *it != format!("hawser-{name}") && !is_named(&it.replace('-', "_")));
            faults.extend(unused.map(|it| format!("{name} has {it} among its {kind}")));
        }
    }
    assert_none(faults);
}

/// Bug O4. Cargo loads every member's manifest, whichever package it builds.
#[test]
fn the_docker_images_files_hold_every_member_of_the_workspace() {
    let manifest: toml::Table = read("Cargo.toml").parse().unwrap();
    let admitted = read("deploy/Dockerfile.dockerignore");
    let members = manifest["workspace"]["members"].as_array().unwrap().iter();
    let folders = members.map(|it| format!("!{}", it.as_str().unwrap().trim_end_matches("/*")));
    assert_none(folders.filter(|folder| !admitted.lines().any(|line| line == folder)));
}
