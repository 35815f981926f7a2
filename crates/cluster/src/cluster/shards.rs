//! A node's replicas, of which each turn visits only those that are *awake*.
//!
//! A node has dozens and takes a thousand turns a second, most of which concern one or two. Borrowing
//! a replica mutably wakes it, and it rests once it has no work and no timer. It cannot come to have
//! either without being changed, so none is overlooked.

use std::ops::{Deref, DerefMut, Index, IndexMut};

use crate::ids::ShardId;
use crate::replica::Replica;

pub(super) struct Shards {
    replicas: Vec<Replica>,
    is_awake: Vec<bool>,
}

impl Shards {
    pub(super) fn get_mut(&mut self, shard: usize) -> Option<&mut Replica> {
        *self.is_awake.get_mut(shard)? = true;
        self.replicas.get_mut(shard)
    }

    pub(super) fn awake(&self) -> impl Iterator<Item = &Replica> {
        self.replicas.iter().zip(&self.is_awake).filter_map(|(it, is_awake)| is_awake.then_some(it))
    }

    pub(super) fn awake_mut(&mut self) -> impl Iterator<Item = (ShardId, &mut Replica)> {
        let all = (0..).map(ShardId).zip(&mut self.replicas);
        all.zip(&self.is_awake).filter_map(|(it, is_awake)| is_awake.then_some(it))
    }

    /// Wakes and returns those that pass a test.
    pub(super) fn wake_where(
        &mut self,
        test: impl Fn(&Replica) -> bool,
    ) -> impl Iterator<Item = &mut Replica> {
        let passed = self.replicas.iter_mut().zip(&mut self.is_awake).filter(move |it| test(it.0));
        passed.map(|(replica, is_awake)| {
            *is_awake = true;
            replica
        })
    }

    pub(super) fn rest_where(&mut self, is_idle: impl Fn(&Replica) -> bool) {
        for (replica, is_awake) in self.replicas.iter().zip(&mut self.is_awake) {
            *is_awake = *is_awake && !is_idle(replica);
        }
    }

    /// This is set at every turn, and gives a replica work only if it had run out.
    pub(super) fn set_delivery_credit(&mut self, shard: usize, bytes: usize) {
        let before = std::mem::replace(&mut self.replicas[shard].delivery_credit, bytes);
        self.is_awake[shard] |= before == 0;
    }
}

impl FromIterator<Replica> for Shards {
    fn from_iter<I: IntoIterator<Item = Replica>>(replicas: I) -> Self {
        let replicas = Vec::from_iter(replicas);
        Self { is_awake: vec![true; replicas.len()], replicas }
    }
}

impl Deref for Shards {
    type Target = [Replica];

    fn deref(&self) -> &[Replica] {
        &self.replicas
    }
}

/// This wakes them all.
impl DerefMut for Shards {
    fn deref_mut(&mut self) -> &mut [Replica] {
        self.is_awake.fill(true);
        &mut self.replicas
    }
}

impl Index<usize> for Shards {
    type Output = Replica;

    fn index(&self, shard: usize) -> &Replica {
        &self.replicas[shard]
    }
}

impl IndexMut<usize> for Shards {
    fn index_mut(&mut self, shard: usize) -> &mut Replica {
        self.get_mut(shard).expect("there is such a shard")
    }
}
