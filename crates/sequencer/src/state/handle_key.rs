//! The order in which handles are searched.
//!
//! Any number of handles can differ only in their accents, or in the dots of a Turkish `İ`. So the
//! key goes from the loosest form of a handle to the strictest, and each kind of lookup is one range.

use hawser_protocol::handle::undotted;
use hawser_protocol::text::{fold_handle, search_key};

/// A handle's search key, its undotted form and its folded form, with a NUL between them. A form
/// that equals the one before is left empty, so most handles' keys are only their search keys.
pub(crate) struct HandleKey {
    /// The first two forms, each with its NUL.
    stem: String,
    whole: String,
}

impl HandleKey {
    pub(crate) fn of(name: &str) -> Self {
        let folded = fold_handle(name);
        let (loose, undotted) = (search_key(name), undotted(&folded));
        let stem = format!("{loose}\0{}\0", if undotted == loose { "" } else { &undotted });
        let whole = format!("{stem}{}", if folded == undotted { "" } else { &folded });
        Self { stem, whole }
    }

    pub(crate) fn whole(&self) -> &str {
        self.whole.trim_end_matches('\0')
    }

    /// The least key of a handle that differs from this one only in its dots.
    pub(crate) fn first_alike(&self) -> &str {
        self.stem.trim_end_matches('\0')
    }

    /// Whether this is the key of such a handle.
    pub(crate) fn is_alike(&self, key: &str) -> bool {
        key == self.first_alike() || key.starts_with(&self.stem)
    }
}
