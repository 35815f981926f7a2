//! What the archive stores, logs and sends, with its encodings. Nothing here does I/O.

pub(crate) mod blob;
pub(crate) mod catalog;
pub(crate) mod control;
pub(crate) mod format;
pub(crate) mod fragment;
pub(crate) mod gather;
pub(crate) mod ids;
pub(crate) mod index;
pub(crate) mod layout;
pub(crate) mod message;
pub(crate) mod node_list;
pub(crate) mod page;
pub(crate) mod run;
pub(crate) mod segment;
pub(crate) mod snapshot;
pub(crate) mod stamp;
pub(crate) mod stats;
pub(crate) mod tail;
