//! The MLS working group's test vectors: every suite-1 case of all 16 files.
//!
//! They are not ours to distribute. They are read from the folder in `MLS_TEST_VECTORS`, or else
//! from `../shared/mls-vectors` beside the repository: `test-vectors/` of
//! <https://github.com/mlswg/mls-implementations>, whose `test-vectors.md` says how to check each.
//! Without them these tests pass with a notice, unless `CI` is set.

mod case;
mod derivations;
mod framing;
mod passive_client;
mod trees;
