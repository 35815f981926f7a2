//! Who cannot read what, shown by trying.

mod deletion;
mod hoard;
mod removal;
