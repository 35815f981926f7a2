//! The `hawser` command.

/// The standard one panics on a closed pipe or a full disk, which would end a command before its work
/// is done, and with a false exit code.
macro_rules! eprintln {
    ($($words:tt)*) => {{
        use std::io::Write as _;
        drop(writeln!(anstream::stderr(), $($words)*));
    }};
}

mod admin;
mod edge;
mod exit;
mod init;
mod invite;
mod member;
mod output;
mod relay;
mod size;
mod start;

use std::ffi::OsString;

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
    Start(start::Args),
    Init(init::Args),
    Invite(invite::Args),
    Relay(relay::Args),
    Edge(edge::Args),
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

fn main() {
    let code = exit_code();
    drop(std::io::Write::flush(&mut std::io::stdout()));
    // This skips C's destructors. After its own, AWS-LC aborts if a thread that is still running draws a number.
    signal_hook::low_level::exit(code.into())
}

fn exit_code() -> u8 {
    let Cli { command, options } = match Cli::try_parse() {
        Ok(cli) => cli,
        Err(error) if error.use_stderr() && has_option("--json") => {
            let problem = error.to_string();
            return exit::report(&exit::usage(problem.trim_start_matches("error:").trim()), true);
        }
        Err(error) if !error.use_stderr() && may_be_words() => {
            let problem = "nothing was done, as an argument begins with -h or is --help. Put -- before \
                words that begin with a dash. For help, give only the command's name and --help";
            return exit::report(&exit::usage(problem), has_option("--json"));
        }
        Err(error) => error.exit(),
    };
    let json = options.json;
    run(command, options).map_or_else(|error| exit::report(&error, json), |()| 0)
}

/// The arguments that may be options.
fn arguments() -> impl Iterator<Item = OsString> {
    std::env::args_os().take_while(|it| it != "--")
}

/// Whether arguments that do not parse have this among their options.
fn has_option(option: &str) -> bool {
    arguments().any(|it| it == option)
}

/// Whether what clap takes for a request for help may be the user's words, so that exit code 0 would
/// say that they were taken: it only begins like `-h`, or stands where a command takes words.
fn may_be_words() -> bool {
    let rest = Vec::from_iter(arguments().filter(|it| it != "-h" && it != "--help"));
    let parsed = Cli::command().ignore_errors(true).try_get_matches_from(&rest).ok();
    rest.iter().any(|it| it.as_encoded_bytes().starts_with(b"-h"))
        || parsed.as_ref().and_then(|it| it.subcommand()).is_some_and(|(name, given)| {
            ["send", "attach", "edit", "rename", "topic"].contains(&name)
                && given.contains_id("group")
        })
}

fn run(command: Command, options: member::Options) -> Result<()> {
    match command {
        Command::Member(command) => member::run(command, options),
        Command::Admin(args) => {
            // HAWSER_TIMEOUT suits a device's commands, and a change of the nodes may take a day.
            let is_given = arguments().any(|it| it.as_encoded_bytes().starts_with(b"--timeout"));
            admin::run(args, options.json, options.timeout.filter(|_| is_given))
        }
        Command::Start(args) => start::run(args, options.json),
        Command::Init(args) => init::run(args, options.json),
        Command::Invite(args) => invite::run(args, options.json),
        Command::Relay(args) => relay::run(args, options.json),
        Command::Edge(args) => edge::run(&args),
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
