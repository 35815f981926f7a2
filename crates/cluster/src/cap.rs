//! The cap on the number of nodes, under which a list may start cold with no operator.
//!
//! The change that ends a list is synced by a majority of its voters. So it can start again only if
//! all of those have been put back, and they are a minority of a later list only if that has over
//! twice as many nodes. That is the *cap*. The cluster outgrows it only once every list that had it
//! [has expired](crate::expiry), or on the operator's promise that none will be started.

use std::time::Duration;

use crate::codec::{Malformed, Reader, Writer};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Cap {
    /// This version's. Without one, as in the lists of earlier releases, a cold start needs an operator.
    pub(crate) own: Option<usize>,
    /// The lowest that earlier versions had, and the date of the last of those.
    pub(crate) earlier: Option<(usize, Duration)>,
}

impl Cap {
    /// The cap of a list of `voters` that is to grow to `size`, on the given date.
    pub(crate) fn reviewed(
        self,
        (voters, size): (usize, usize),
        date: Duration,
        has_expired: impl Fn(Duration) -> bool,
    ) -> Self {
        let own = Some(2 * (voters / 2 + 1)).filter(|most| size <= *most);
        let Some(former) = self.own.filter(|_| own != self.own) else {
            return Self { own, ..self };
        };
        let earlier = self.earlier.filter(|(_, date)| !has_expired(*date));
        Self { own, earlier: Some((earlier.map_or(former, |it| it.0.min(former)), date)) }
    }

    /// The lowest of both, however old.
    pub(crate) fn lowest(self) -> Option<usize> {
        self.own.into_iter().chain(self.earlier.map(|it| it.0)).min()
    }

    pub(crate) fn encode(self, out: &mut Writer) {
        let (earlier, date) = self.earlier.unwrap_or_default();
        out.varint(self.own.unwrap_or(0) as u64);
        out.varint(earlier as u64);
        out.millis(date);
    }

    pub(crate) fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        let count = |it: u64| (it > 0).then_some(it as usize);
        let (own, earlier, date) = (input.varint()?, input.varint()?, input.millis()?);
        Ok(Self { own: count(own), earlier: count(earlier).map(|it| (it, date)) })
    }
}
