//! What earlier releases saved of a device's dealings with its siblings.

use std::collections::{BTreeMap, BTreeSet};

use hawser_protocol::{DeviceId, GroupId};
use serde::Deserialize;

use super::Siblings;
use super::inbox::Inbox;
use super::marks::SharedV1;
use super::order::{Order, Progress, Scope};
use super::orders::Orders;
use crate::earlier::{Outstanding, ReleasedIntake};
use crate::timeline::Position;

/// Format 1, in which a read mark was one record, and there was no ledger.
#[derive(Deserialize)]
pub(super) struct SiblingsV1 {
    intake: ReleasedIntake,
    invitations: Vec<Vec<u8>>,
    orders: Vec<OrderV1>,
    inbox: Inbox,
    marks: BTreeMap<GroupId, SharedV1>,
    losses: usize,
}

impl From<SiblingsV1> for Siblings {
    fn from(SiblingsV1 { intake, invitations, orders, inbox, marks, losses }: SiblingsV1) -> Self {
        let (intake, orders) =
            (intake.into(), Orders(orders.into_iter().map(Order::from).collect()));
        Self { intake, invitations, orders, inbox, marks: marks.into(), losses, ..Self::default() }
    }
}

#[derive(Deserialize)]
struct OrderV1 {
    to: DeviceId,
    scope: Scope,
    until_ms: u64,
    _attempts: u8,
    is_reached: bool,
    groups: Vec<ProgressV1>,
}

#[derive(Deserialize)]
struct ProgressV1 {
    group: GroupId,
    seat: Option<u64>,
    /// All from this position on had been sent.
    before: Position,
    stragglers: BTreeSet<u64>,
}

impl From<OrderV1> for Order {
    fn from(OrderV1 { to, scope, until_ms, is_reached, groups, .. }: OrderV1) -> Self {
        let groups = groups.into_iter().map(|ProgressV1 { group, seat, before, stragglers }| {
            let mut outstanding =
                if before > 0 { Outstanding::before(before) } else { Outstanding::default() };
            outstanding.add_records(stragglers);
            Progress { seat, outstanding, ..Progress::new(group) }
        });
        let mut order = Self::new(to, scope, 0);
        (order.until_ms, order.groups) = (until_ms, groups.collect());
        (order.is_opened, order.has_untracked) = (is_reached, is_reached);
        order.must_close = scope == Scope::Everything && order.is_owing();
        order
    }
}
