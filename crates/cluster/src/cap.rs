//! The cap on the number of nodes, under which a list may start cold with no operator.
//!
//! The change that ends a list is synced by a majority of its voters. So it can start again only if
//! all of those have been put back, and they are a minority of a later list only if that has over
//! twice as many nodes. That is the *cap*. The cluster outgrows it only on the operator's promise that
//! no list which had it will be started. No wait will do, as an image's clock may be put back with it.

use crate::codec::{Malformed, Reader, Writer};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Cap {
    /// This version's. Without one, as in the lists of earlier releases, a cold start needs an operator.
    pub(crate) own: Option<usize>,
    /// The lowest that earlier versions had, since the last promise.
    pub(crate) earlier: Option<usize>,
}

impl Cap {
    /// The cap of a list of `voters` that is to grow to `size`.
    pub(crate) fn reviewed(self, voters: usize, size: usize) -> Self {
        let own = Some(2 * (voters / 2 + 1)).filter(|most| size <= *most);
        Self { own, earlier: if own == self.own { self.earlier } else { self.lowest() } }
    }

    /// The lower of both.
    pub(crate) fn lowest(self) -> Option<usize> {
        self.own.into_iter().chain(self.earlier).min()
    }

    pub(crate) fn encode(self, out: &mut Writer) {
        [self.own, self.earlier].into_iter().for_each(|it| out.varint(it.unwrap_or(0) as u64));
    }

    pub(crate) fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        let count = |it: u64| (it > 0).then_some(it as usize);
        Ok(Self { own: count(input.varint()?), earlier: count(input.varint()?) })
    }
}
