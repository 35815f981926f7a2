//! From a file to a [`Workload`].

use std::path::Path;

use toml::{Table, Value};

use crate::error::Error;
use crate::overrides;
use crate::workload::Workload;

/// The report's own spreads, which sit beside those of named groups.
const RESERVED: [&str; 5] = ["all", "upto_100", "upto_1000", "over_1000", "unnamed"];
const GROUP: &str = "the name of a [[group]]";
const TARGET: &str = "any, minority, region:R for R of 0, 1 or 2, or orderer:NAME for a [[group]]";

impl Workload {
    /// Reads a file. See [`Workload::parse`].
    pub fn load(path: &Path, settings: &[String]) -> Result<Self, Error> {
        let text = std::fs::read_to_string(path)
            .map_err(|source| Error::Read { path: path.into(), source })?;
        Self::parse(&text, settings)
    }

    /// Parses a workload, after applying each of `settings`: `traffic.rate=8000`,
    /// `group.hall.size=500`, `event.0.count=3`, `cluster.nodes=[1,1,1]`.
    pub fn parse(text: &str, settings: &[String]) -> Result<Self, Error> {
        let mut file: Table = text.parse()?;
        for setting in settings {
            overrides::apply(&mut file, setting)?;
        }
        for table in ["cluster", "population", "traffic", "churn"] {
            file.entry(table).or_insert(Table::new().into());
        }
        resolve_references(&mut file)?;
        let mut file = Value::Table(file);
        make_integers(&mut file);
        let workload: Self = serde_path_to_error::deserialize(file)?;
        workload.validate()?;
        Ok(Self { scale: 1.0, ..workload })
    }
}

/// Lets a count be written as `5e4`.
fn make_integers(value: &mut Value) {
    match value {
        Value::Float(number) if *number as i64 as f64 == *number => {
            *value = (*number as i64).into()
        }
        Value::Array(list) => list.iter_mut().for_each(make_integers),
        Value::Table(table) => table.iter_mut().for_each(|(_, value)| make_integers(value)),
        _ => {}
    }
}

/// Fills in what depends on another table: a group's locality, and the index for a group's name.
fn resolve_references(file: &mut Table) -> Result<(), Error> {
    let locality = file["population"].get("locality").cloned().unwrap_or(0.9.into());
    let mut names = Vec::new();
    for (at, group) in entries(file, "group").enumerate() {
        group.entry("locality").or_insert(locality.clone());
        let name = group.get("name").and_then(Value::as_str).map(String::from);
        let name = name.filter(|name| !names.contains(name) && !RESERVED.contains(&&**name));
        let expected = format!("a new name, and none of {}", RESERVED.join(", "));
        names.push(name.ok_or_else(|| Error::invalid(format!("group.{at}.name"), expected))?);
    }
    let index =
        |name: &str| names.iter().position(|it| it == name).map(|at| Value::from(at as i64));
    let target = |text: &str| {
        let (variant, value) = match text.split_once(':') {
            None if matches!(text, "any" | "minority") => return Some(text.into()),
            Some(("region", it)) => ("region", it.parse::<u8>().ok().filter(|it| *it < 3)?.into()),
            Some(("orderer", name)) => ("orderer", index(name)?),
            _ => return None,
        };
        Some(Table::from_iter([(variant.into(), value)]).into())
    };
    rewrite(file, "event", "group", GROUP, index)?;
    rewrite(file, "fault", "mid_commit", GROUP, index)?;
    rewrite(file, "fault", "target", TARGET, target)
}

fn rewrite(
    file: &mut Table,
    list: &str,
    key: &str,
    expected: &str,
    resolve: impl Fn(&str) -> Option<Value>,
) -> Result<(), Error> {
    for (at, entry) in entries(file, list).enumerate() {
        let Some(value) = entry.get_mut(key) else { continue };
        *value = value.as_str().and_then(&resolve).ok_or_else(|| {
            Error::invalid(format!("{list}.{at}.{key}"), format!("{expected}, not {value}"))
        })?;
    }
    Ok(())
}

fn entries<'a>(file: &'a mut Table, list: &str) -> impl Iterator<Item = &'a mut Table> {
    let list = file.get_mut(list).and_then(Value::as_array_mut);
    list.into_iter().flatten().filter_map(Value::as_table_mut)
}
