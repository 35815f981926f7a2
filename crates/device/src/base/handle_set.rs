//! Sets of people, by their handles as they were typed.

use std::collections::BTreeMap;

use hawser_protocol::text::fold_handle;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// A set of handles, in which all names that [select](hawser_protocol::handle::selects) one person
/// are one. It keeps the first spelling of each, and is stored as a list of those.
#[derive(Debug, Clone, Default)]
pub struct HandleSet(BTreeMap<String, String>);

impl HandleSet {
    /// Whether it has this person.
    pub fn contains(&self, person: &str) -> bool {
        !self.is_empty() && self.0.contains_key(&fold_handle(person))
    }

    /// The spelling that it has for this person.
    pub fn get(&self, person: &str) -> Option<&String> {
        self.0.get(&fold_handle(person))
    }

    /// Returns whether the person is new to it.
    pub fn insert(&mut self, person: String) -> bool {
        let before = self.len();
        self.0.entry(fold_handle(&person)).or_insert(person);
        self.len() > before
    }

    /// Returns whether it had the person.
    pub fn remove(&mut self, person: &str) -> bool {
        self.take(person).is_some()
    }

    /// Removes the person, and returns the spelling that it had.
    pub fn take(&mut self, person: &str) -> Option<String> {
        self.0.remove(&fold_handle(person))
    }

    /// Each person, as first spelt.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &String> {
        self.0.values()
    }

    /// How many people it has.
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Whether it has nobody.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl Extend<String> for HandleSet {
    fn extend<I: IntoIterator<Item = String>>(&mut self, people: I) {
        people.into_iter().for_each(|person| _ = self.insert(person));
    }
}

impl FromIterator<String> for HandleSet {
    fn from_iter<I: IntoIterator<Item = String>>(people: I) -> Self {
        let mut set = Self::default();
        set.extend(people);
        set
    }
}

impl Serialize for HandleSet {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_seq(self.iter())
    }
}

impl<'de> Deserialize<'de> for HandleSet {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        Vec::deserialize(from).map(Self::from_iter)
    }
}
