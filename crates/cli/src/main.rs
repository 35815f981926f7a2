//! The `hawser` command.

mod init;
mod invite;
mod relay;

use std::process::ExitCode;

use clap::{Parser, Subcommand};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// An end-to-end encrypted group messenger.
#[derive(Parser)]
#[command(name = "hawser", version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    Init(init::Args),
    Invite(invite::Args),
    Relay(relay::Args),
}

fn main() -> ExitCode {
    let outcome = match Cli::parse().command {
        Command::Init(args) => init::run(args),
        Command::Invite(args) => invite::run(args),
        Command::Relay(args) => relay::run(args),
    };
    outcome.map_or_else(
        |error| {
            eprintln!("hawser: {error:#}");
            ExitCode::FAILURE
        },
        |()| ExitCode::SUCCESS,
    )
}
