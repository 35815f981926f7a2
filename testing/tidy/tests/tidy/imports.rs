//! Which of a crate's modules use which, leaving out tests. A re-export is followed to its source.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use syn::visit::{self, Visit};
use syn::{ItemMod, ItemUse, UseTree};

use crate::tree::{files, read};

/// A path from the crate's root, which is itself empty.
pub(crate) type Name = Vec<String>;

/// The paths in one file, as they are written.
#[derive(Default)]
struct Mentions {
    paths: Vec<Name>,
    /// Those that a `use` gives a name to.
    imported: BTreeMap<String, Name>,
}

pub(crate) struct Imports(BTreeMap<Name, Mentions>);

impl Imports {
    pub(crate) fn of_crate(folder: &Path) -> Self {
        let source = folder.join("src");
        let module = |path: &Path| {
            let path = path.strip_prefix(&source).unwrap().with_extension("");
            let parts = path.iter().map(|part| part.to_string_lossy().into_owned());
            parts.filter(|part| !["lib", "main", "mod"].contains(&&**part)).collect()
        };
        Self::of_modules(files(&source, "rs").iter().map(|path| (module(path), read(path))))
    }

    pub(crate) fn of_modules(modules: impl IntoIterator<Item = (Name, String)>) -> Self {
        let mut all = BTreeMap::<Name, Mentions>::new();
        for (module, code) in modules.into_iter().filter(|(it, _)| !it.contains(&"tests".into())) {
            all.entry(module).or_default().visit_file(&syn::parse_file(&code).unwrap());
        }
        Self(all)
    }

    /// Each module, with each that defines something that it names.
    pub(crate) fn uses(&self) -> BTreeSet<(Name, Name)> {
        let paths = self.0.iter().flat_map(|(user, it)| it.paths.iter().map(move |it| (user, it)));
        paths.map(|(user, path)| (user.clone(), self.resolve(user.clone(), path))).collect()
    }

    /// The module in which a path ends. One that leaves the crate ends where it began.
    fn resolve(&self, mut module: Name, path: &[String]) -> Name {
        for (index, part) in path.iter().enumerate() {
            let child = [&module[..], std::slice::from_ref(part)].concat();
            match part.as_str() {
                "crate" => module.clear(),
                "super" => drop(module.pop()),
                "self" => {}
                _ if self.0.contains_key(&child) => module = child,
                _ => {
                    let source = self.0.get(&module).and_then(|it| it.imported.get(part));
                    return match source.filter(|source| source[0] != *part) {
                        Some(source) => {
                            self.resolve(module, &[source, &path[index + 1..]].concat())
                        }
                        None => module,
                    };
                }
            }
        }
        module
    }
}

impl Mentions {
    fn import(&mut self, prefix: &[String], tree: &UseTree) {
        let then = |part: &syn::Ident| [prefix, &[part.to_string()]].concat();
        let (path, name) = match tree {
            UseTree::Path(it) => return self.import(&then(&it.ident), &it.tree),
            UseTree::Group(it) => return it.items.iter().for_each(|it| self.import(prefix, it)),
            UseTree::Glob(_) => return self.paths.push(prefix.into()),
            UseTree::Name(it) => (then(&it.ident), &it.ident),
            UseTree::Rename(it) => (then(&it.ident), &it.rename),
        };
        self.imported.insert(name.to_string(), path.clone());
        self.paths.push(path);
    }
}

impl Visit<'_> for Mentions {
    fn visit_item_use(&mut self, item: &ItemUse) {
        self.import(&[], &item.tree);
    }

    fn visit_path(&mut self, path: &syn::Path) {
        if path.segments.len() > 1 {
            self.paths.push(path.segments.iter().map(|part| part.ident.to_string()).collect());
        }
        visit::visit_path(self, path);
    }

    fn visit_visibility(&mut self, _: &syn::Visibility) {}

    fn visit_item_mod(&mut self, item: &ItemMod) {
        if item.ident != "tests" {
            visit::visit_item_mod(self, item);
        }
    }
}
