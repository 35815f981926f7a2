//! Finding out whether history can do without some nodes, before they are declared dead.
//!
//! A minority of the list is not always spare. After earlier deaths, history may need more nodes than
//! a majority of the rest until it has been recoded, and a node may not hold all that it should.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use hawser_relay::admin::{NodeState, Readability, Status};

use super::console::{Console, Survey};

/// How long to wait for a verdict on history that is newer than the question, and between looks.
const TIMEOUT: Duration = Duration::from_secs(20);
const PAUSE: Duration = Duration::from_millis(200);

const ADVICE: &str = "bring some nodes back, or give --accept-loss";

/// Fails unless the nodes that are up hold enough of all history. The `dying` must be down.
pub(super) fn check_readable_without(console: &Console, dying: &[String]) -> Result<()> {
    let (asked, mut survey) = (Instant::now(), console.survey(&[]));
    let mut waited = Duration::ZERO;
    loop {
        let (_, view) = survey.best()?;
        let is_fresh = view.history_age().is_some_and(|age| age <= waited)
            && !dying.iter().any(|name| view.node(name).is_some_and(|it| it.live));
        // A leader may hear a node that neither this one nor the operator can.
        for node in dying.iter().filter(|_| is_fresh).filter_map(|name| view.node(name)) {
            let is_heard =
                view.shards.iter().any(|it| it.unheard_holders.contains(&node.id.into()));
            ensure!(!is_heard, "{} is running, as a leader hears it; stop it for good", node.name);
        }
        // Only leaders give verdicts, and a cluster that has lost its majority has none.
        let is_last_look = waited >= TIMEOUT
            || view.spare_nodes < 0 && survey.statuses().all(has_checked_its_disk);
        match view.history().filter(|_| is_fresh).map(|it| it.readability) {
            Some(Readability::Readable) => return Ok(()),
            Some(Readability::Unreadable) => {
                bail!("the nodes that are up hold too little of some history to read it; {ADVICE}")
            }
            Some(Readability::Unknown) if is_last_look => bail!(
                "the nodes that are up may hold too little of some history to read it; \
                 wait for their repairs, {ADVICE}"
            ),
            None if is_last_look => return check_own_audits(&survey, view, dying),
            Some(Readability::Unknown) | None => sleep(PAUSE),
        }
        waited = asked.elapsed();
        survey = console.survey(&[]);
    }
}

/// A node that has just started knows neither what history there is, nor what it lacks of it.
fn has_checked_its_disk(node: &Status) -> bool {
    node.archive.audited && node.shards.iter().all(|shard| shard.lag == 0)
}

/// Goes by what each node has found on its own disk. One that was emptied, or put back from a backup,
/// does not know that it lacks anything, but its log ends before another's says that history was stored.
fn check_own_audits(survey: &Survey, view: &Status, dying: &[String]) -> Result<()> {
    let votes = |it: &&Status| {
        let standing = view.node(&it.name).map(|it| it.standing);
        standing.is_some_and(|it| it.is_member() && it != NodeState::Joining)
    };
    let voters = || survey.statuses().filter(votes);
    let inventories = voters().map(|it| &it.archive.inventory).filter(|it| it.bytes() > 0);
    let most_needed = inventories.map(|it| it.most_needed()).max().unwrap_or(0);
    // One that is to be declared dead may have started since the command did.
    let audited = || voters().filter(|it| it.archive.audited && !dying.contains(&it.name));
    ensure!(
        audited().next().is_some(),
        "no node has finished checking its disk; try again, {ADVICE}"
    );
    for shard in voters().flat_map(|it| &it.shards) {
        let mut copies = voters().filter_map(|it| it.shards.get(usize::from(shard.shard)));
        let is_latest = copies.all(|it| it.applied <= shard.applied);
        let extended = shard.stored_at.get(&0).copied().unwrap_or(0);
        for (&needed, &stored) in
            shard.stored_at.iter().filter(|it| usize::from(*it.0) <= most_needed)
        {
            let is_whole = |it: &&Status| {
                let Some(own) = it.shards.get(usize::from(shard.shard)) else { return false };
                // What it lacks is known only for the entries that it has applied.
                let lacks_only_others = own.applied >= stored.max(extended)
                    && own.lacking_needs.as_ref().is_some_and(|it| !it.contains(&needed));
                lacks_only_others
                    || it.archive.lacking_fragments == 0 && own.last_index >= stored.max(extended)
            };
            let holders = audited().filter(is_whole).filter_map(|it| view.node(&it.name));
            let holders = Vec::from_iter(holders.map(|it| u32::from(it.id)));
            // A newcomer may have no row yet, or that of a node which was to leave and has stayed.
            let is_held = |row: &&Vec<u32>| row.iter().any(|id| holders.contains(id));
            let spreads = shard.spreads.iter().filter(|it| is_latest && it.0 == needed);
            let rows = spreads.map(|(_, rows)| rows.iter().filter(is_held).count());
            let whole = rows.fold(holders.len(), usize::min);
            ensure!(
                whole >= needed.into(),
                "some history needs {needed} nodes, and only {whole} that are up hold distinct and whole shares; {ADVICE}"
            );
        }
    }
    Ok(())
}
