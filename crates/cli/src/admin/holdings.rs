//! Finding out whether history can do without some nodes, before they are declared dead.
//!
//! A minority of the list is not always spare. After earlier deaths, history may need more nodes than
//! a majority of the rest until it has been recoded, and a node may not hold all that it should.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use hawser_relay::admin::{Readability, Standing, Status};

use super::console::{Console, Survey};

/// How long to wait for a verdict on history that is newer than the question, and between looks.
const PATIENCE: Duration = Duration::from_secs(20);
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
        // Only leaders give verdicts, and a cluster that has lost its majority has none.
        let is_last_look = waited >= PATIENCE || view.spare_nodes < 0;
        match view.history().filter(|_| is_fresh).map(|it| it.readability) {
            Some(Readability::Readable) => return Ok(()),
            Some(Readability::Unreadable) => {
                bail!("the nodes that are up hold too little of some history to read it; {ADVICE}")
            }
            Some(Readability::Unknown) if is_last_look => bail!(
                "the nodes that are up may hold too little of some history to read it; \
                 wait for their repairs, {ADVICE}"
            ),
            None if is_last_look => return check_own_audits(&survey, view),
            Some(Readability::Unknown) | None => sleep(PAUSE),
        }
        waited = asked.elapsed();
        survey = console.survey(&[]);
    }
}

/// Goes by what each node has found on its own disk. One that was emptied has applied no log, and
/// so does not know that it lacks anything.
fn check_own_audits(survey: &Survey, view: &Status) -> Result<()> {
    let votes = |it: &&Status| {
        let standing = view.node(&it.name).map(|it| it.standing);
        standing.is_some_and(|it| it.is_member() && it != Standing::Joining)
    };
    let voters = || survey.statuses().filter(votes);
    let inventories = voters().map(|it| &it.archive.inventory).filter(|it| it.bytes() > 0);
    let needed = inventories.map(|it| it.most_needed()).max().unwrap_or(0);
    let is_whole = |it: &&Status| {
        it.archive.lacking_fragments == 0 && it.shards.iter().any(|shard| shard.applied > 0)
    };
    let whole = voters().filter(is_whole).count();
    ensure!(
        whole >= needed,
        "some history needs {needed} nodes, and only {whole} that are up hold all of theirs; {ADVICE}"
    );
    Ok(())
}
