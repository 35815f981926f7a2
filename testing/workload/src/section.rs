//! One table of a workload file, read key by key so that every error can name its key.

use std::ops::RangeInclusive;

use toml::{Table, Value};

use crate::error::Error;

/// The values that a number may take.
pub(crate) type Bounds = RangeInclusive<f64>;

/// The keys of one table that have not been read yet.
pub(crate) struct Section {
    prefix: String,
    table: Table,
}

impl Section {
    /// Refuses any key of `table` that is not in `known`, a list separated by spaces. That comes
    /// first so that a misspelt key is reported as such, and not as a missing one.
    pub(crate) fn new(prefix: String, table: Table, known: &str) -> Result<Self, Error> {
        match table.keys().find(|key| !known.split_whitespace().any(|known| known == *key)) {
            Some(key) => Err(Error::Unknown(format!("{prefix}{key}"))),
            None => Ok(Self { prefix, table }),
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.table.is_empty()
    }

    pub(crate) fn invalid(&self, key: &str, expected: impl Into<String>) -> Error {
        Error::invalid(format!("{}{key}", self.prefix), expected)
    }

    /// Fails, naming `key`, unless the condition holds.
    pub(crate) fn ensure(&self, holds: bool, key: &str, expected: &str) -> Result<(), Error> {
        if holds { Ok(()) } else { Err(self.invalid(key, expected)) }
    }

    /// Reads a key if it is there; `read` gives `None` for a value that is not as `expected`.
    pub(crate) fn optional<T>(
        &mut self,
        key: &str,
        expected: &str,
        read: impl FnOnce(&Value) -> Option<T>,
    ) -> Result<Option<T>, Error> {
        let Some(value) = self.table.remove(key) else { return Ok(None) };
        read(&value).map(Some).ok_or_else(|| self.invalid(key, format!("{expected}, not {value}")))
    }

    /// Reads a key, which is required if it has no `default`.
    pub(crate) fn value<T>(
        &mut self,
        key: &str,
        default: Option<T>,
        expected: &str,
        read: impl FnOnce(&Value) -> Option<T>,
    ) -> Result<T, Error> {
        let value = self.optional(key, expected, read)?.or(default);
        value.ok_or_else(|| Error::Missing(format!("{}{key}", self.prefix)))
    }

    pub(crate) fn number(
        &mut self,
        key: &str,
        default: Option<f64>,
        bounds: Bounds,
    ) -> Result<f64, Error> {
        let expected = format!("a number from {} to {}", bounds.start(), bounds.end());
        self.value(key, default, &expected, |value| number(value, &bounds))
    }

    pub(crate) fn count(
        &mut self,
        key: &str,
        default: Option<u32>,
        bounds: RangeInclusive<u32>,
    ) -> Result<u32, Error> {
        let expected = format!("a whole number from {} to {}", bounds.start(), bounds.end());
        self.value(key, default, &expected, |value| count(value).filter(|n| bounds.contains(n)))
    }

    pub(crate) fn triple<T>(
        &mut self,
        key: &str,
        default: [T; 3],
        expected: &str,
        read: impl Fn(&Value) -> Option<T>,
    ) -> Result<[T; 3], Error> {
        self.value(key, Some(default), expected, |value| {
            value.as_array()?.iter().map(read).collect::<Option<Vec<T>>>()?.try_into().ok()
        })
    }

    /// Reads a key whose value is one of some names.
    pub(crate) fn choice<T: Copy>(
        &mut self,
        key: &str,
        default: Option<T>,
        choices: &[(&str, T)],
    ) -> Result<T, Error> {
        let names: Vec<&str> = choices.iter().map(|&(name, _)| name).collect();
        self.value(key, default, &format!("one of {}", names.join(", ")), |value| {
            choices.iter().find(|(name, _)| value.as_str() == Some(name)).map(|&(_, choice)| choice)
        })
    }

    /// The table `[key]`, which is empty if absent.
    pub(crate) fn table(&mut self, key: &str, known: &str) -> Result<Self, Error> {
        let table = self.optional(key, "a table", |value| value.as_table().cloned())?;
        Self::new(format!("{key}."), table.unwrap_or_default(), known)
    }

    /// Each table `[[key]]`.
    pub(crate) fn tables(&mut self, key: &str, known: &str) -> Result<Vec<Self>, Error> {
        let tables: Option<Vec<Table>> = self.optional(key, "a list of tables", |value| {
            value.as_array()?.iter().map(|entry| entry.as_table().cloned()).collect()
        })?;
        let numbered = tables.into_iter().flatten().enumerate();
        numbered.map(|(i, table)| Self::new(format!("{key}.{i}."), table, known)).collect()
    }
}

pub(crate) fn number(value: &Value, bounds: &Bounds) -> Option<f64> {
    value.as_float().or(value.as_integer().map(|n| n as f64)).filter(|n| bounds.contains(n))
}

pub(crate) fn count(value: &Value) -> Option<u32> {
    number(value, &(0.0..=f64::from(u32::MAX))).filter(|n| n.fract() == 0.0).map(|n| n as u32)
}
