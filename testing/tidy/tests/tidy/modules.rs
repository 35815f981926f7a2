//! How each crate is divided.

use std::collections::BTreeMap;
use std::path::Path;

use petgraph::algo::tarjan_scc;
use petgraph::graphmap::DiGraphMap;

use crate::imports::Imports;
use crate::tree::{assert_none, crates, files, read, workspace_files};

/// Most files have fewer than 400. One that passes this holds more than one idea.
const LINES: usize = 600;

/// The uses that lie on a cycle of siblings. A module stands for all that is inside it, and may
/// use what its parent defines, since that is how a large type is spread over files.
fn cycles(imports: &Imports) -> Vec<String> {
    let mut siblings = BTreeMap::new();
    for (user, used) in imports.uses() {
        if let Some(fork) = user.iter().zip(&used).position(|(one, other)| one != other) {
            let example = format!("{} uses {}", user.join("::"), used.join("::"));
            siblings.insert((user[..=fork].join("::"), used[..=fork].join("::")), example);
        }
    }
    let graph = DiGraphMap::<_, ()>::from_edges(siblings.keys().map(|(user, used)| (user, used)));
    let knots = tarjan_scc(&graph);
    let is_tied = |pair: [&String; 2]| knots.iter().any(|it| pair.iter().all(|x| it.contains(x)));
    let tied = siblings.iter().filter(|((user, used), _)| is_tied([user, used]));
    tied.map(|(_, example)| example.clone()).collect()
}

#[test]
fn modules_form_no_cycles() {
    assert_none(crates().iter().flat_map(|folder| {
        let uses = cycles(&Imports::of_crate(folder));
        uses.into_iter().map(move |it| format!("{}: {it}", folder.display()))
    }));
}

#[test]
fn a_cycle_is_found_through_a_child_and_a_re_export() {
    let modules = [
        ("", "pub use b::B;"),
        ("a", "pub struct A;"),
        ("a inner", "use super::A; fn f(_: crate::B) {}"),
        ("b", "use crate::{a::A, c::C};"),
        ("c", "mod tests { use crate::B; }"),
    ];
    let name = |name: &str| name.split_whitespace().map(String::from).collect();
    let imports = Imports::of_modules(modules.map(|(module, code)| (name(module), code.into())));
    assert_eq!(cycles(&imports), ["a::inner uses b", "b uses a"]);
}

#[test]
fn each_of_the_devices_layers_uses_only_those_before_it() {
    let layers = "base store trust files context connection directory group account consent device";
    let rank = |module: &String| {
        let rank = layers.split(' ').position(|layer| layer == module);
        rank.unwrap_or_else(|| panic!("{module} is in no layer"))
    };
    let uses = Imports::of_crate(Path::new("crates/device")).uses().into_iter();
    assert_none(uses.filter_map(|(user, used)| {
        let is_upward = rank(user.first()?) < rank(used.first()?);
        is_upward.then(|| format!("{} uses {}", user.join("::"), used.join("::")))
    }));
}

/// MLS encrypts no message without being told its padding.
#[test]
fn a_device_encrypts_a_message_only_by_consuming_a_permit() {
    let paths = ["device", "chat", "client"].map(|it| files(format!("crates/{it}/src"), "rs"));
    let others = paths.into_iter().flatten().filter(|path| !path.ends_with("send/permit.rs"));
    let faults = others.filter(|path| {
        let code = read(path);
        code.contains("hawser_mls::Padding") || code.contains("Padding::")
    });
    assert_none(faults.map(|path| path.display().to_string()));
}

#[test]
fn each_module_opens_with_its_contract_is_short_and_is_named_for_one_idea() {
    let paths = [workspace_files("rs"), files("fuzz", "rs")].concat();
    assert_none(paths.iter().filter_map(|path| {
        let (code, name) = (read(path), path.with_extension(""));
        let fault = if !code.starts_with("//! ") {
            "has no contract"
        } else if code.lines().count() > LINES {
            "is too long"
        } else if ["util", "utils", "common", "manager"].iter().any(|it| name.ends_with(it)) {
            "is named for nothing"
        } else {
            return None;
        };
        Some(format!("{} {fault}", path.display()))
    }));
}

/// Bugs XU4, XU5 and XU11 were each a gap in a copy of that routine.
#[test]
fn only_the_disk_crate_writes_a_whole_file() {
    const STEPS: [&str; 6] = [
        "sync_all(",
        "fs::rename(",
        "hard_link(",
        ".persist(",
        "persist_noclobber(",
        "NamedTempFile",
    ];
    // The log's engine writes its own files. These sync them, mend them, and set a damaged log aside.
    const OTHER_USES: [(&str, &str); 3] = [
        ("crates/cluster/src/driver/engine.rs", "sync_all("),
        ("crates/cluster/src/driver/recovery_guard.rs", "sync_all("),
        ("crates/cluster/src/driver/disk.rs", "fs::rename("),
    ];
    let mut faults = Vec::new();
    for path in files("crates", "rs").iter().filter(|it| !it.starts_with("crates/disk")) {
        let (name, code) = (path.to_string_lossy(), read(path));
        if name.contains("/src/") && !name.contains("/tests") {
            let code = code.split("#[cfg(test)]\nmod tests {").next().unwrap();
            let is_copy = |step: &&str| code.contains(step) && !OTHER_USES.contains(&(&name, step));
            faults.extend(STEPS.into_iter().filter(is_copy).map(|it| format!("{name} has `{it}`")));
        }
    }
    assert_none(faults);
}
