//! What `hawser admin status` says about free space.

use hawser_relay::admin::{DiskSpace, NodeState, NodeStatus, SpaceLevel, Status};
use indicatif::DecimalBytes;

const INDENT: &str = "\n         ";

/// The "Disks" lines: what the cluster refuses, and each node that is short of room.
pub(super) fn describe(view: &Status) -> String {
    let members = view.nodes.iter().filter(|node| node.standing.is_member() && node.live);
    let disks: Vec<_> = members.filter_map(|node| Some((&node.name, node.disk?))).collect();
    let Some((fullest, least)) = disks.iter().min_by_key(|(_, disk)| disk.room_bytes()) else {
        return "Disks    have not been measured yet.\n".into();
    };
    let mut text = match view.space {
        SpaceLevel::Ample if least.level() == SpaceLevel::Ample => format!(
            "Disks    have room. The fullest, on {fullest}, takes {} more before its reserve.",
            DecimalBytes(least.room_bytes())
        ),
        SpaceLevel::Ample => "Disks    have room on a majority, so nothing is refused.".into(),
        SpaceLevel::NoFiles => "Disks    are NEARLY FULL: files are refused.".into(),
        SpaceLevel::NoMessages => {
            "Disks    are FULL: messages wait on devices. Removals and revocations still work."
                .into()
        }
        SpaceLevel::NoCommits if view.spare_nodes < 0 => {
            "Disks    are FULL: nothing can be saved. Devices keep what they have not sent.".into()
        }
        SpaceLevel::NoCommits => {
            "Disks    are FULL: messages and key changes wait on devices. Revocations still work."
                .into()
        }
    };
    for (name, disk) in disks.iter().filter(|(_, disk)| disk.level() > SpaceLevel::Ample) {
        let [free, capacity] = [disk.free_bytes, disk.capacity_bytes].map(DecimalBytes);
        text += &format!("{INDENT}{name} has {free} free of {capacity}: {}.", condition(disk));
    }
    if view.space > SpaceLevel::Ample {
        text += INDENT;
        text += "Enlarge the disks, or see `hawser admin retention`. It ends when there is room.";
    }
    if let Some(remedy) = remedy_for_absence(view) {
        text += &format!("{INDENT}History takes more room while nodes are down.{INDENT}{remedy}");
    }
    text + "\n"
}

/// What to do if the disks are short of room while nodes are down.
pub(super) fn remedy_for_absence(view: &Status) -> Option<String> {
    let votes = |it: &&NodeStatus| it.standing.is_member() && it.standing != NodeState::Joining;
    let (up, down): (Vec<_>, Vec<_>) = view.nodes.iter().filter(votes).partition(|it| it.live);
    let is_short = view.space > SpaceLevel::Ample || view.archive.short_of_space;
    // A node that hears from no majority may be the one that is cut off.
    (is_short && (1..up.len()).contains(&down.len())).then(|| {
        let names = Vec::from_iter(down.iter().map(|node| node.name.as_str())).join(" ");
        format!("Start them or, only if they are gone for good: hawser admin declare-dead {names}")
    })
}

fn condition(disk: &DiskSpace) -> &'static str {
    match disk.level() {
        _ if !disk.takes_fragments() => "it stores no more history",
        SpaceLevel::Ample | SpaceLevel::NoFiles => "it is near its reserve",
        SpaceLevel::NoMessages | SpaceLevel::NoCommits => "it is using its reserve",
    }
}
