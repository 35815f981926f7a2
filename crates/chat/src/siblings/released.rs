//! What earlier releases saved of a device's dealings with its siblings.

use std::collections::BTreeMap;

use hawser_protocol::GroupId;
use serde::Deserialize;

use super::Siblings;
use super::inbox::Inbox;
use super::marks::SharedV1;
use super::orders::Orders;
use crate::earlier::Intake;

/// Format 1, in which a read mark was one record.
#[derive(Deserialize)]
pub(super) struct SiblingsV1 {
    intake: Intake,
    invitations: Vec<Vec<u8>>,
    orders: Orders,
    inbox: Inbox,
    marks: BTreeMap<GroupId, SharedV1>,
    losses: usize,
}

impl From<SiblingsV1> for Siblings {
    fn from(SiblingsV1 { intake, invitations, orders, inbox, marks, losses }: SiblingsV1) -> Self {
        Self { intake, invitations, orders, inbox, marks: marks.into(), losses, ..Self::default() }
    }
}
