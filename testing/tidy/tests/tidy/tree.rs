//! The project's files. Every path is relative to its root.

use std::path::{Path, PathBuf};

use walkdir::{DirEntry, WalkDir};

const GENERATED: [&str; 6] = ["target", "node_modules", "out", "dist", "test-results", "corpus"];

pub(crate) fn root() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(2).unwrap()
}

/// Those at any depth in a folder that have this extension.
pub(crate) fn files(folder: impl AsRef<Path>, extension: &str) -> Vec<PathBuf> {
    let is_written = |entry: &DirEntry| {
        let name = entry.file_name().to_string_lossy();
        entry.depth() == 0 || !(name.starts_with('.') || GENERATED.contains(&&*name))
    };
    let walk = WalkDir::new(root().join(folder)).sort_by_file_name().into_iter();
    let paths = walk.filter_entry(is_written).flatten().map(DirEntry::into_path);
    let wanted = paths.filter(|path| path.extension().is_some_and(|it| it == extension));
    wanted.map(|path| path.strip_prefix(root()).unwrap().into()).collect()
}

/// Those of the product's crates and the test machinery's.
pub(crate) fn workspace_files(extension: &str) -> Vec<PathBuf> {
    [files("crates", extension), files("testing", extension)].concat()
}

/// Each crate's folder.
pub(crate) fn crates() -> Vec<PathBuf> {
    let manifests = workspace_files("toml").into_iter().filter(|path| path.ends_with("Cargo.toml"));
    manifests.map(|path| path.parent().unwrap().into()).collect()
}

pub(crate) fn read(path: impl AsRef<Path>) -> String {
    std::fs::read_to_string(root().join(path)).unwrap()
}

#[track_caller]
pub(crate) fn assert_none(faults: impl IntoIterator<Item = String>) {
    let faults = Vec::from_iter(faults);
    assert!(faults.is_empty(), "\n{}\n", faults.join("\n"));
}
