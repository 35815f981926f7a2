//! Getting back the secrets of epochs that the device could not enter, and their messages.

pub(super) mod delayed;
pub(super) mod epoch_recovery;
pub(super) mod escrow;
pub(super) mod gap_notes;
pub(super) mod parting;
