//! A compact sorted map for secrets. The standard collections leave copies of what they move in
//! spare or freed memory; this one drops, and so wipes, every value where it last lay.

#[derive(Clone, Debug)]
pub(super) struct WipedMap<K, V>(Vec<(K, V)>);

impl<K: Copy + Ord, V: Clone> WipedMap<K, V> {
    pub(super) fn new() -> Self {
        Self(Vec::new())
    }

    fn find(&self, key: K) -> Result<usize, usize> {
        self.0.binary_search_by_key(&key, |(key, _)| *key)
    }

    pub(super) fn get(&self, key: K) -> Option<&V> {
        Some(&self.0[self.find(key).ok()?].1)
    }

    pub(super) fn get_mut(&mut self, key: K) -> Option<&mut V> {
        let at = self.find(key).ok()?;
        Some(&mut self.0[at].1)
    }

    pub(super) fn iter(&self) -> impl ExactSizeIterator<Item = &(K, V)> {
        self.0.iter()
    }

    pub(super) fn insert(&mut self, key: K, value: V) {
        match self.find(key) {
            Ok(at) => self.0[at].1 = value,
            Err(at) => {
                self.reserve(1);
                self.0.insert(at, (key, value));
            }
        }
    }

    pub(super) fn reserve(&mut self, more: usize) {
        if self.0.len() + more > self.0.capacity() {
            let mut larger = Vec::with_capacity(self.0.len() + more.max(self.0.len() / 4));
            larger.extend_from_slice(&self.0);
            self.0 = larger;
        }
    }

    pub(super) fn remove(&mut self, key: K) {
        if let Ok(at) = self.find(key) {
            self.0[at..].rotate_left(1);
            self.0.truncate(self.0.len() - 1);
        }
    }

    pub(super) fn remove_below(&mut self, key: K) {
        let (Ok(count) | Err(count)) = self.find(key);
        self.0.rotate_left(count);
        self.0.truncate(self.0.len() - count);
    }
}
