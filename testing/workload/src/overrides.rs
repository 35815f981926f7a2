//! `--set KEY=VALUE`, applied to a file before it is checked.

use toml::{Table, Value};

use crate::error::Error;

/// Sets one key. An entry of a list is named by its index from 0, or a group by its name.
pub(crate) fn apply(file: &mut Table, setting: &str) -> Result<(), Error> {
    let (key, text) =
        setting.split_once('=').ok_or_else(|| Error::invalid(setting, "written KEY=VALUE"))?;
    let (key, text) = (key.trim(), text.trim());
    let path = key.replace('[', ".").replace(']', "");
    let mut steps = path.split('.');
    let mut place = child(file, steps.next().unwrap_or_default());
    for step in steps {
        let next = match place {
            Value::Table(table) => Some(child(table, step)),
            Value::Array(list) => {
                let named = |entry: &Value| entry.get("name").and_then(Value::as_str) == Some(step);
                let index = list.iter().position(named).or(step.parse().ok());
                index.and_then(|index| list.get_mut(index))
            }
            _ => None,
        };
        place = next.ok_or_else(|| Error::Unknown(key.into()))?;
    }
    // A shell strips quotes, so whatever is not TOML is text.
    *place = text.parse().unwrap_or_else(|_| Value::String(text.into()));
    Ok(())
}

fn child<'a>(table: &'a mut Table, key: &str) -> &'a mut Value {
    table.entry(key).or_insert_with(|| Value::Table(Table::new()))
}
