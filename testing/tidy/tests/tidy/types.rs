//! How large the client's types may be. A cap on files alone rewards scattering one type over many.

use std::path::PathBuf;

use syn::visit::{self, Visit};
use syn::{FieldsNamed, ItemImpl, Type};

use crate::tree::{assert_none, files, read};

/// A type with more has parts that want owners of their own.
const FIELDS: usize = 20;

/// Where `impl Group` may stand, under `crates/device/src`.
const GROUP_FILES: [&str; 9] = [
    "group.rs",
    "group/saved.rs",
    "group/dispatch/answers.rs",
    "group/dispatch/backlog.rs",
    "group/dispatch/consent.rs",
    "group/dispatch/direct.rs",
    "group/dispatch/records.rs",
    "group/dispatch/seats.rs",
    "group/dispatch/sending.rs",
];

/// What one file declares.
#[derive(Default)]
struct Types {
    /// The most fields in one struct or variant.
    most_fields: usize,
    implements_group: bool,
}

impl Types {
    fn of(code: &str) -> Self {
        let mut types = Self::default();
        types.visit_file(&syn::parse_file(code).unwrap());
        types
    }
}

impl Visit<'_> for Types {
    fn visit_fields_named(&mut self, fields: &FieldsNamed) {
        self.most_fields = self.most_fields.max(fields.named.len());
    }

    fn visit_item_impl(&mut self, item: &ItemImpl) {
        if let Type::Path(it) = &*item.self_ty {
            self.implements_group |= it.path.segments.last().is_some_and(|it| it.ident == "Group");
        }
        visit::visit_item_impl(self, item);
    }
}

#[test]
fn no_type_in_the_client_has_over_twenty_fields() {
    let paths = ["device", "chat", "client"].map(|it| files(format!("crates/{it}/src"), "rs"));
    assert_none(paths.into_iter().flatten().filter_map(|path| {
        let fields = Types::of(&read(&path)).most_fields;
        (fields > FIELDS).then(|| format!("{} has a type with {fields} fields", path.display()))
    }));
}

#[test]
fn only_the_listed_files_implement_group() {
    let source = PathBuf::from("crates/device/src");
    let is_listed = |path: &PathBuf| GROUP_FILES.iter().any(|it| source.join(it) == *path);
    let others = files(&source, "rs").into_iter().filter(|path| !is_listed(path));
    let faults = others.filter(|path| Types::of(&read(path)).implements_group);
    assert_none(faults.map(|path| format!("{}: put this in an owner", path.display())));
}

#[test]
fn types_are_found_in_inner_modules_and_by_any_path() {
    let types = Types::of("mod inner { enum E { V { a: u8, b: u8 } } impl super::Group {} }");
    assert_eq!((types.most_fields, types.implements_group), (2, true));
    assert!(!Types::of("impl GroupView<'_> {}").implements_group);
}
