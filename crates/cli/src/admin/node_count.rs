//! The authority's word on how many nodes there are, for when too few are left to say so themselves.
//!
//! Devices take a new number from a majority of the old. After `declare-dead --accept-loss` there is
//! none, nor after a restore from before the cluster doubled.

use anyhow::Result;
use hawser_relay::admin::Decree;
use hawser_relay::federation::load_authority;

use super::console::{Console, Survey};

/// Has the cluster log the authority's count, if the folder has its key. It does so only if devices
/// are known to need it, or the disks may be backups, whose nodes cannot know. Without the key it warns.
pub(super) fn correct(console: &Console, may_be_restored: bool) -> Result<()> {
    let (survey, directory) = (console.survey(&[]), &console.directory);
    let warning = warning(&survey);
    let view = survey.best().ok().map(|(_, it)| it).filter(|it| it.ready && it.counted_nodes > 0);
    match (load_authority(&directory.path, &directory.federation), view) {
        (Ok(authority), Some(view)) if may_be_restored || warning.is_some() => {
            let count = authority.count_nodes(view.counted_nodes, view.time_ms);
            console.decree(Decree::CountNodes(count))?;
        }
        _ => warning.iter().for_each(|it| eprintln!("Warning: {it}")),
    }
    Ok(())
}

/// Says so if devices want the word of more nodes than there are.
pub(super) fn warning(survey: &Survey) -> Option<String> {
    let view =
        survey.statuses().find(|it| it.ready && it.attestations_wanted > it.counted_nodes)?;
    Some(format!(
        "some devices add nobody, and soon send nothing, without the word of {} nodes, and the cluster now has \
         {}. Run `hawser admin resume` in a folder that has the authority's key, which tells them so.",
        view.attestations_wanted, view.counted_nodes
    ))
}
