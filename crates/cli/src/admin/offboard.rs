//! `hawser admin offboard`, and who succeeds an only admin.

use std::collections::BTreeSet;
use std::io::{IsTerminal, stdin, stdout};

use anyhow::{Result, ensure};
use hawser_protocol::wire::Close;
use hawser_protocol::wire::amendment::Action;
use hawser_protocol::{AccountId, GroupId};

use super::accounts::Accounts;
use crate::exit::usage;

/// A closure is repeated for each of the person's devices in each of her groups.
const SUCCESSORS: usize = 16;

struct Succession {
    leaver: AccountId,
    successors: Vec<AccountId>,
    /// The groups that have no other admin.
    orphaned: BTreeSet<GroupId>,
    /// Those that have no device of any successor.
    uncovered: BTreeSet<GroupId>,
}

impl Succession {
    fn add(&mut self, name: &str, accounts: &Accounts) -> Result<()> {
        let report = accounts.named(name)?;
        ensure!(
            self.successors.len() < SUCCESSORS,
            usage(format!("name at most {SUCCESSORS} successors"))
        );
        ensure!(report.account != self.leaver, usage("a successor must be somebody else"));
        let devices = report.devices.iter().filter(|it| it.ended.is_none());
        let groups = BTreeSet::from_iter(devices.flat_map(|it| &it.groups).copied());
        // A repeat finds no such group, and must succeed. The names are signed all the same, as a group
        // may yet come to need them.
        let useless = format!("{name:?} has no device in any group that needs a successor");
        ensure!(self.orphaned.is_empty() || !self.orphaned.is_disjoint(&groups), usage(useless));
        self.uncovered.retain(|it| !groups.contains(it));
        self.successors.push(report.account);
        Ok(())
    }

    fn ask(&mut self, accounts: &Accounts) -> Result<()> {
        while !self.uncovered.is_empty() {
            eprint!(
                "This leaves {} of their groups with no admin. Who succeeds them? [the member of longest standing] ",
                self.uncovered.len()
            );
            let answer = stdin().lines().next().ok_or_else(|| usage("nothing was done"))??;
            if answer.trim().is_empty() {
                break;
            }
            if let Err(error) = self.add(answer.trim(), accounts) {
                eprintln!("hawser: {error:#}");
            }
        }
        Ok(())
    }
}

pub(super) fn run(accounts: &Accounts, person: &str, successors: &[String]) -> Result<()> {
    let leaver = accounts.named(person)?.account;
    let orphaned = BTreeSet::from_iter(accounts.named(&leaver.to_string())?.only_admin_of);
    let uncovered = orphaned.clone();
    let mut succession = Succession { leaver, successors: Vec::new(), orphaned, uncovered };
    successors.iter().try_for_each(|name| succession.add(name, accounts))?;
    if successors.is_empty() && stdin().is_terminal() && stdout().is_terminal() {
        succession.ask(accounts)?;
    }
    let ids = Vec::from_iter(succession.successors.iter().flat_map(|it| it.to_bytes()));
    let closure = if ids.is_empty() {
        Action::Close(Close {})
    } else {
        Action::CloseWithSuccessors(ids.into())
    };
    accounts.close(leaver, closure)?;
    if let count @ 1.. = succession.uncovered.len() {
        eprintln!("In {count} of their groups, the member of longest standing becomes the admin.");
    }
    Ok(())
}
