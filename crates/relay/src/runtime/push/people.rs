//! Each person's share of the pushes that are under way.

use std::collections::HashMap;
use std::sync::Arc;

use hawser_protocol::AccountId;
use tokio::sync::Semaphore;

/// The most requests at once for one person: to one service, and to all.
const TO_ONE: usize = 4;
const TO_ALL: usize = 16;

/// By person, and by the origin of a service if the permits are for that alone.
#[derive(Default)]
pub(super) struct People(HashMap<(AccountId, Option<String>), Arc<Semaphore>>);

impl People {
    /// The semaphores of which a try needs a permit each, in the order to take them.
    pub(super) fn permits(&mut self, person: AccountId, origin: &str) -> [Arc<Semaphore>; 2] {
        [(Some(origin.into()), TO_ONE), (None, TO_ALL)].map(|(origin, permits)| {
            // Idle ones are dropped instead of growing the table, which takes amortised constant time.
            if self.0.len() == self.0.capacity() {
                self.0.retain(|_, it| Arc::strong_count(it) > 1);
                self.0.reserve(self.0.len());
            }
            self.0.entry((person, origin)).or_insert_with(|| Semaphore::new(permits).into()).clone()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug Y5.
    #[test]
    fn a_service_that_hangs_leaves_its_user_permits_for_others() {
        let (mut people, mut held) = (People::default(), Vec::new());
        let tries = ["a", "b", "c", "d", "e"].map(|origin| {
            let mut begin = || {
                let [here, anywhere] = people.permits(AccountId::default(), origin);
                held.push((here.try_acquire_owned().ok()?, anywhere.try_acquire_owned().ok()?));
                Some(())
            };
            std::iter::from_fn(&mut begin).count()
        });
        assert_eq!(tries, [4, 4, 4, 4, 0]);
    }
}
