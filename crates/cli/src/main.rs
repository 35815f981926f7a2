//! The `hawser` command.

// The standard one panics on a closed pipe, which would end a command before its work is done.
#[macro_use(eprintln)]
extern crate anstream;

mod admin;
mod exit;
mod init;
mod invite;
mod member;
mod output;
mod relay;
mod size;

use std::process::ExitCode;

use anyhow::Result;
use clap::{CommandFactory, Parser, Subcommand};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const FIRST_STEPS: &str = "\
First steps:
  hawser enrol CODE                     with the invitation that you were given
  hawser create \"Night shift\" bram      make a group, or wait to be added to one
  hawser chat \"Night shift\"";

/// An end-to-end encrypted group messenger.
#[derive(Parser)]
#[command(name = "hawser", version, after_help = FIRST_STEPS)]
#[command(after_long_help = format!("{FIRST_STEPS}\n\n{}", exit::CODES))]
struct Cli {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    options: member::Options,
}

#[derive(Subcommand)]
enum Command {
    #[command(flatten)]
    Member(member::Command),
    Admin(admin::Args),
    Init(init::Args),
    Invite(invite::Args),
    Relay(relay::Args),
    /// Wait for the relay that started this process to end, and then reset its QUIC connections
    #[command(hide = true)]
    ResetConnections,
    Size(size::Args),
    /// Print a script that completes hawser's commands in a shell
    #[command(after_help = "Example:\n  source <(hawser completions bash)")]
    Completions {
        shell: clap_complete::Shell,
    },
}

fn main() -> ExitCode {
    let Cli { command, options } = match Cli::try_parse() {
        Ok(cli) => cli,
        Err(error) if error.use_stderr() && wants_json() => {
            let problem = error.to_string();
            return exit::report(&exit::usage(problem.trim_start_matches("error:").trim()), true);
        }
        Err(error) => error.exit(),
    };
    let json = options.json;
    run(command, options).map_or_else(|error| exit::report(&error, json), |()| ExitCode::SUCCESS)
}

/// Whether arguments that do not parse have `--json` among their options.
fn wants_json() -> bool {
    std::env::args_os().take_while(|it| it != "--").any(|it| it == "--json")
}

fn run(command: Command, options: member::Options) -> Result<()> {
    match command {
        Command::Member(command) => member::run(command, options),
        Command::Admin(args) => admin::run(args, options.json),
        Command::Init(args) => init::run(args, options.json),
        Command::Invite(args) => invite::run(args, options.json),
        Command::Relay(args) => relay::run(args, options.json),
        Command::ResetConnections => relay::resets::run(),
        Command::Size(args) => size::run(args, options.json),
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Cli::command(), "hawser", &mut script);
            let script = String::from_utf8(script)?;
            output::say(options.json, serde_json::json!({ "script": script }), script.trim_end())
        }
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_arguments_are_consistent() {
        <super::Cli as clap::CommandFactory>::command().debug_assert();
    }
}
