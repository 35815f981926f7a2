//! Where the device is, what unlocks it, and how to answer.

use std::env;
use std::io::{IsTerminal, Write, stderr, stdin, stdout};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use hawser_client::native::Secret;
use serde_json::Value;

use crate::exit::{printed, usage};

#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Device options")]
pub(crate) struct Options {
    /// The device's directory [default: ~/.local/share/hawser]
    #[arg(long, global = true, value_name = "DIR", env = "HAWSER_HOME")]
    home: Option<PathBuf>,
    /// The key that seals it, kept apart [default: ~/.config/hawser/key]
    #[arg(long, global = true, value_name = "FILE", env = "HAWSER_KEY_FILE")]
    key_file: Option<PathBuf>,
    /// How long to wait for the relays [default: 30s without progress, or 5s where old news will do]
    #[arg(long, global = true, value_name = "TIME", env = "HAWSER_TIMEOUT")]
    #[arg(value_parser = humantime::parse_duration)]
    pub(crate) timeout: Option<Duration>,
    /// Print one JSON object a line
    // This gives output that programs can parse. It is off because text is easier for people to
    // read. Give it in scripts.
    #[arg(long, global = true)]
    pub(crate) json: bool,
    /// Whether the command is over once nobody reads its output.
    #[arg(skip)]
    pub(super) only_prints: bool,
}

impl Options {
    pub(super) fn home(&self) -> Result<PathBuf> {
        self.home.clone().map_or_else(|| folder("XDG_DATA_HOME", ".local/share"), Ok)
    }

    pub(super) fn key_file(&self) -> Result<PathBuf> {
        let default = || Ok(folder("XDG_CONFIG_HOME", ".config")?.join("key"));
        self.key_file.clone().map_or_else(default, Ok)
    }

    /// Whether somebody would see a question, and could answer it.
    pub(super) fn can_ask(&self) -> bool {
        !self.json && stdin().is_terminal() && stdout().is_terminal() && stderr().is_terminal()
    }

    /// Prints an answer in the form that was asked for. Empty text prints nothing.
    pub(super) fn say(&self, json: Value, text: impl AsRef<str>) -> Result<()> {
        let result = match (self.json, text.as_ref()) {
            (true, _) => writeln!(stdout(), "{json}"),
            (false, "") => Ok(()),
            (false, text) => writeln!(anstream::stdout(), "{text}"),
        };
        printed(result, self.only_prints)
    }

    /// Prints text that has no counterpart in JSON.
    pub(super) fn say_aside(&self, text: impl AsRef<str>) -> Result<()> {
        if self.json { Ok(()) } else { self.say(Value::Null, text) }
    }
}

/// A passphrase from the environment, or else from the terminal. A `new` one is typed twice.
pub(super) fn passphrase(new: bool) -> Result<Secret> {
    Ok(Secret::Passphrase(secret_words("HAWSER_PASSPHRASE", "Passphrase: ", new)?.into()))
}

/// The same for a backup.
pub(super) fn backup_passphrase(new: bool) -> Result<String> {
    secret_words("HAWSER_BACKUP_PASSPHRASE", "The backup's passphrase: ", new).map_err(|error| {
        match error.is::<hawser_client::native::Error>() {
            true => usage("run this in a terminal, or set HAWSER_BACKUP_PASSPHRASE"),
            false => error,
        }
    })
}

fn secret_words(variable: &str, question: &str, new: bool) -> Result<String> {
    let words = match env::var(variable) {
        Ok(words) => words,
        Err(env::VarError::NotUnicode(_)) => {
            return Err(usage(format!("{variable} is not in UTF-8")));
        }
        Err(env::VarError::NotPresent) => {
            let words = prompt(question)?;
            if new && words != prompt("The same again: ")? {
                return Err(usage("those were not the same"));
            }
            words
        }
    };
    if words.is_empty() {
        return Err(usage("the passphrase is empty"));
    }
    if new {
        hawser_client::passphrase::choose(&words).map_err(|why| usage(why.to_string()))?;
    }
    Ok(words)
}

fn prompt(question: &str) -> Result<String, hawser_client::native::Error> {
    rpassword::prompt_password(question).map_err(|_| hawser_client::native::Error::NeedsPassphrase)
}

fn folder(variable: &str, in_home: &str) -> Result<PathBuf> {
    let given = env::var_os(variable).map(PathBuf::from).filter(|path| path.is_absolute());
    let base = given.or_else(|| Some(env::home_dir()?.join(in_home)));
    Ok(base
        .ok_or_else(|| usage("there is no home directory; give --home and --key-file"))?
        .join("hawser"))
}
