//! The authority's word on how many nodes there are, for when too few are left to say so themselves.
//!
//! Devices take a new number from a majority of the old. After `declare-dead --accept-loss` there is
//! none, nor after a restore from before the cluster doubled.

use anyhow::{Result, ensure};
use hawser_protocol::Authority;
use hawser_relay::admin::{Decree, Status};
use hawser_relay::federation::{Federation, load_authority};

use super::console::{Console, Survey};
use super::reconcile;

/// Has the cluster log the authority's count, if the folder has its key. It does so only if devices
/// are known to need it, or may do so unknown to the nodes, as after a restore. Without the key it warns.
pub(super) fn correct(console: &Console, may_be_needed: bool) -> Result<()> {
    let (survey, directory) = (console.survey(&[]), &console.directory);
    let warning = warning(&survey);
    let view = survey.best().ok().map(|(_, it)| it).filter(|it| it.ready && it.counted_nodes > 0);
    match (load_authority(&directory.path, &directory.federation), view) {
        (Ok(authority), Some(view)) if may_be_needed || warning.is_some() => {
            decree(console, &authority, view)?;
        }
        _ => warning.iter().for_each(|it| eprintln!("Warning: {it}")),
    }
    Ok(())
}

/// Has the cluster log the authority's count in any case, and waits for a node that can give it.
pub(super) fn log(console: &Console, authority: &Authority) -> Result<()> {
    loop {
        let survey = console.survey(&[]);
        let (_, view) = survey.best()?;
        if view.takes_devices() {
            return decree(console, authority, view);
        }
        console.pause()?;
    }
}

fn decree(console: &Console, authority: &Authority, view: &Status) -> Result<()> {
    console.decree(Decree::CountNodes(authority.count_nodes(view.counted_nodes, view.time_ms)))
}

/// The same, for a `resume`, which may end a restore or an upgrade. Earlier releases' nodes signed no
/// count as they left, and a device that slept through that is not known until it wakes.
pub(super) fn correct_on_resuming(console: &Console) -> Result<()> {
    let (survey, directory) = (console.survey(&[]), &console.directory);
    let may_have_halved = survey.best().is_ok_and(|(_, view)| {
        2 * view.nodes.iter().filter(|it| it.standing.is_member()).count() <= view.nodes.len()
    });
    if may_have_halved && load_authority(&directory.path, &directory.federation).is_err() {
        eprintln!(
            "Warning: if the cluster halved under an earlier release, devices that have been away since \
             add nobody until `hawser admin resume` has once been run with the authority's key."
        );
    }
    correct(console, true)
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

/// Fails if an invitation from this folder would count so many lost nodes that the rest could not
/// convince its device. Taking the nodes' own number would let a captured one say that it is the last.
pub(super) fn check_folder(federation: &Federation, view: &Status) -> Result<()> {
    let lost = reconcile::unknown(federation, view).filter(|it| it.listed);
    let lost = Vec::from_iter(lost.map(|it| it.name.as_str()));
    let quorum = federation.for_devices().node_count.unwrap_or_default().quorum();
    let live = view.nodes.iter().filter(|it| it.live && it.entry.listed);
    ensure!(
        lost.is_empty() || live.count() >= quorum,
        "this folder lists {}, which the cluster does not know, so a new device would wait for their \
         word.\nIf the cluster was restored from before they were added:\n  \
         hawser admin resume --not-members {}",
        lost.join(", "),
        lost.join(" ")
    );
    Ok(())
}
