//! Choosing whom to ask for one band of an extent.
//!
//! A keeper's copy and a plain row cost the band's own bytes, and decoding costs them once for each
//! row that it needs. So a search waits for a cheap holder that is only slow, and moves to a dearer
//! one only if that holder is down or silent, or has refused. A band of whole rows costs the
//! same from any, so it goes round slow holders. A node's own copy is the last to be read while its disk is slow.

use std::collections::BTreeSet;

use crate::{
    context::Context,
    model::fragment::Fragment,
    model::gather::Band,
    model::ids::{NodeId, SegmentId},
    read::keeper,
    transfer::{Miss, Standing},
};

/// A row's position, and a node that may have it.
pub(super) type Holder = (u16, NodeId);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Way {
    /// With the segment, until other regions' keepers have been listed too.
    Keepers(Option<SegmentId>),
    PlainRows,
    Decoding,
}

pub(super) struct Search {
    way: Way,
    /// Best first.
    untried: Vec<Holder>,
    /// How many transfers it awaits.
    pub awaited: usize,
    /// How many holders never answered, or could not look.
    pub silent: usize,
}

impl Search {
    pub(super) fn among_keepers(segment: SegmentId, goes_far: bool, context: &Context) -> Self {
        let untried =
            keeper::near_keepers(segment, context).into_iter().map(|it| (0, it)).collect();
        Self { way: Way::Keepers(goes_far.then_some(segment)), untried, awaited: 0, silent: 0 }
    }

    /// The band's own rows if all their holders answer. Otherwise any rows, nearest first.
    pub(super) fn among_rows(
        band: &Band,
        template: &Fragment,
        holders: &[Holder],
        context: &Context,
    ) -> Self {
        let mut ranked: Vec<_> = (holders.iter())
            .filter_map(|&(position, node)| {
                Some((context.node_list.distance(context.me, node)?, position, node))
            })
            .collect();
        ranked.sort_unstable();
        // While a node is being replaced its rows have two holders, and the second is asked last.
        let mut seen = BTreeSet::new();
        let mut ranked: Vec<_> = (ranked.into_iter())
            .map(|(_, position, node)| (!seen.insert(position), position, node))
            .collect();
        ranked.sort_by_key(|(second, ..)| *second);
        let untried =
            Vec::from_iter(ranked.into_iter().map(|(_, position, node)| (position, node)));
        let is_slow = |(position, node): &Holder| {
            band.positions.contains(position) && context.transfers.is_slow(*node)
        };
        let may_go_round = band.positions.len() >= template.needed.into();
        let is_plain = template.needed > 1
            && has_plain_rows(band, &untried, context)
            && !(may_go_round && untried.iter().any(is_slow));
        let way = if is_plain { Way::PlainRows } else { Way::Decoding };
        Self { way, untried, awaited: 0, silent: 0 }
    }

    /// The next holder to ask, if the band needs another and there is one.
    pub(super) fn next_holder(
        &mut self,
        band: &Band,
        needed: u16,
        context: &Context,
    ) -> Option<Holder> {
        let target = if self.way == Way::PlainRows { band.positions.len() } else { needed.into() };
        if band.rows.len() + self.awaited >= target {
            return None;
        }
        let is_among_keepers = matches!(self.way, Way::Keepers(_));
        let standing = |&(_, node): &Holder| match context.transfers.standing(node) {
            standing
                if is_among_keepers && node == context.me && context.transfers.is_slow(node) =>
            {
                standing.max(Standing::Late)
            }
            standing => standing,
        };
        if let Way::Keepers(unlisted) = &mut self.way
            && !self.untried.iter().any(|holder| standing(holder) == Standing::Ready)
            && let Some(segment) = unlisted.take()
        {
            self.untried
                .extend(keeper::far_keepers(segment, context).into_iter().map(|it| (0, it)));
        }
        let suits = |holder: &Holder| match self.way {
            Way::Keepers(_) => standing(holder) < Standing::Silent,
            Way::PlainRows => band.positions.contains(&holder.0),
            Way::Decoding => true,
        };
        let suited = self.untried.iter().enumerate().filter(|(_, holder)| suits(holder));
        let is_slow = |node| self.way == Way::Decoding && context.transfers.is_slow(node);
        let (index, _) = suited.min_by_key(|(_, holder)| (standing(holder), is_slow(holder.1)))?;
        self.awaited += 1;
        Some(self.untried.remove(index))
    }

    /// Takes a failed transfer. A busy holder is waited for, unless the fetch `may_pay_more`.
    pub(super) fn missed(&mut self, holder: Holder, miss: Miss, may_pay_more: bool) {
        self.silent += usize::from(miss == Miss::Unknown);
        if miss == Miss::Busy && !(may_pay_more && matches!(self.way, Way::Keepers(_))) {
            self.untried.insert(0, holder);
        }
        if self.way == Way::PlainRows && (miss != Miss::Busy || may_pay_more) {
            self.way = Way::Decoding;
        }
    }
}

/// Whether each of the band's own rows has a holder that answers.
pub(super) fn has_plain_rows(band: &Band, holders: &[Holder], context: &Context) -> bool {
    let answers = |node| context.transfers.standing(node) < Standing::Silent;
    let is_held = |position| holders.iter().any(|&(held, node)| held == position && answers(node));
    band.positions.clone().all(is_held)
}
