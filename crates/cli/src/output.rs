//! Printing the answer of an operator's command.

use std::io::{Write, stdout};

use anyhow::Result;
use serde_json::Value;

use crate::exit::printed;

/// Prints `object` if `--json` was given, and otherwise `text`.
pub(crate) fn say(json: bool, object: Value, text: impl AsRef<str>) -> Result<()> {
    let result = match json {
        true => writeln!(stdout(), "{object}"),
        false => writeln!(stdout(), "{}", text.as_ref()),
    };
    printed(result, false)
}
