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
    /// The groups that have no other admin, nor a device of any successor.
    uncovered: BTreeSet<GroupId>,
}

impl Succession {
    fn add(&mut self, name: &str, must_cover: bool, accounts: &Accounts) -> Result<()> {
        let report = accounts.named(name)?;
        ensure!(
            self.successors.len() < SUCCESSORS,
            usage(format!("name at most {SUCCESSORS} successors"))
        );
        ensure!(report.account != self.leaver, usage("a successor must be somebody else"));
        let before = self.uncovered.len();
        for group in report.devices.iter().filter(|it| it.ended.is_none()).flat_map(|it| &it.groups)
        {
            self.uncovered.remove(group);
        }
        let useless = format!("{name:?} has no device in any group that still needs a successor");
        ensure!(!must_cover || self.uncovered.len() < before, usage(useless));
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
            if let Err(error) = self.add(answer.trim(), true, accounts) {
                eprintln!("hawser: {error:#}");
            }
        }
        Ok(())
    }
}

pub(super) fn run(accounts: &Accounts, person: &str, successors: &[String]) -> Result<()> {
    let leaver = accounts.named(person)?.account;
    let uncovered = BTreeSet::from_iter(accounts.named(&leaver.to_string())?.only_admin_of);
    let mut succession = Succession { leaver, successors: Vec::new(), uncovered };
    // A repeat finds no such group, and must succeed. The names are signed all the same, as a group
    // may yet come to need them.
    let must_cover = !succession.uncovered.is_empty();
    successors.iter().try_for_each(|name| succession.add(name, must_cover, accounts))?;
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
