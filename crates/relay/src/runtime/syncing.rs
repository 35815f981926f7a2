//! The task that writes and syncs the log.

use std::os::fd::BorrowedFd;

use hawser_cluster::LogWriter;

use super::crew::{Hand, Next, Task};
use super::error::RelayError;
use super::shared::NODE;

impl Task for LogWriter {
    fn input(&self) -> Option<BorrowedFd<'_>> {
        None
    }

    fn round(&mut self, hand: &mut Hand) -> Result<Next, RelayError> {
        hand.share();
        if self.write() {
            hand.call(NODE);
        }
        Ok(Next::Later(None))
    }
}
