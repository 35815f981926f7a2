//! The rules of this tree's layout. Each test lists every place that breaks its rule.

mod crates;
mod documents;
mod imports;
mod modules;
mod mutants;
mod tree;
mod types;
