//! Links between the documents, and from them to the code.

use std::fs;
use std::path::Path;
use std::process::Command;

use pulldown_cmark::{Event, Options, Parser, Tag, TagEnd};

use crate::tree::{assert_none, files, read, root, workspace_files};

/// Where a document's links and pictures point, within the project.
fn links(document: &Path) -> Vec<String> {
    let target = |event| match event {
        Event::Start(Tag::Link { dest_url, .. } | Tag::Image { dest_url, .. }) => Some(dest_url),
        _ => None,
    };
    let text = read(document);
    let targets = Parser::new_ext(&text, Options::ENABLE_TABLES).filter_map(target);
    targets.filter(|it| !it.contains("://")).map(|it| it.to_string()).collect()
}

/// What a link calls each of a document's headings.
fn anchors(document: &Path) -> Vec<String> {
    let (mut anchors, mut heading) = (Vec::new(), String::new());
    for event in Parser::new(&read(document)) {
        match event {
            Event::Start(Tag::Heading { .. }) => heading.clear(),
            Event::Text(text) | Event::Code(text) => heading += &text.to_lowercase(),
            Event::End(TagEnd::Heading(_)) => {
                heading.retain(|it| it.is_alphanumeric() || " -_".contains(it));
                anchors.push(heading.replace(' ', "-"));
            }
            _ => {}
        }
    }
    anchors
}

fn resolves(document: &Path, link: &str) -> bool {
    let (file, anchor) = link.split_once('#').map_or((link, None), |(a, b)| (a, Some(b)));
    let target = if file.is_empty() { document.into() } else { document.with_file_name(file) };
    root().join(&target).exists()
        && anchor.is_none_or(|anchor| anchors(&target).iter().any(|it| it == anchor))
}

#[test]
fn every_link_resolves() {
    assert_none(files("", "md").iter().flat_map(|document| {
        let broken = links(document).into_iter().filter(|link| !resolves(document, link));
        broken.map(|link| format!("{} links to {link}", document.display()))
    }));
}

/// The package and the archive hold the guides, but neither the journal nor the code.
#[test]
fn the_installed_guides_link_only_to_each_other() {
    let copy = Path::new(env!("CARGO_TARGET_TMPDIR")).join("installed-guides");
    let at_top = files("", "md").into_iter().filter(|it| it.components().count() == 1);
    let guides = Vec::from_iter(at_top.chain(files("docs", "md")));
    fs::create_dir_all(copy.join("docs")).unwrap();
    for file in guides.iter().chain(&files("docs", "png")) {
        fs::copy(root().join(file), copy.join(file)).unwrap();
    }
    let mut unlink = Command::new(root().join("scripts/unlink-guides"));
    assert!(unlink.args(&guides).current_dir(&copy).status().unwrap().success());

    assert!(links(&copy.join("README.md")).iter().any(|it| it == "docs/operations.md"));
    assert_none(guides.iter().flat_map(|guide| {
        let guide = copy.join(guide);
        let broken = Vec::from_iter(links(&guide).into_iter().filter(|it| !resolves(&guide, it)));
        broken.into_iter().map(move |link| format!("{} links to {link}", guide.display()))
    }));
}

#[test]
fn every_entry_of_the_journal_is_indexed() {
    let index = Path::new("journal/README.md");
    let listed = links(index);
    let is_listed = |entry: &Path| entry == index || listed.iter().any(|it| entry.ends_with(it));
    let missing = files("journal", "md").into_iter().filter(|entry| !is_listed(entry));
    assert_none(missing.map(|entry| entry.display().to_string()));
}

/// A name of five words or more is a test's, or a metric's, which the relays' tests check. Like a
/// filter, it may be part of one.
#[test]
fn every_test_that_a_document_names_exists() {
    let code = String::from_iter(workspace_files("rs").iter().map(read));
    let is_test = |name: &&str| {
        name.split('_').count() >= 5
            && !name.starts_with("hawser_")
            && name.chars().all(|it| it == '_' || it.is_alphanumeric())
    };
    assert_none(files("", "md").iter().flat_map(|document| {
        let text = read(document);
        let missing = text.split('`').filter(is_test).filter(|name| !code.contains(name));
        Vec::from_iter(missing.map(|name| format!("{} names {name}", document.display())))
    }));
}
