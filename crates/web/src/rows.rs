//! Items and other values, as the page takes them.

use std::borrow::Cow;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use hawser_client::conversation::Item;
use hawser_client::view::Row;
use hawser_client::{Announcement, Device, Listing, Person, PushStatus};
use hawser_protocol::ListedDevice;

use crate::notes::Notes;
use crate::queued::Queued;
use crate::views;

/// An item as it will read once the user's queued changes are made. `quoted` is the message that it answers.
pub(crate) fn row(item: &Item, quoted: Option<&Item>, queued: &Queued, me: &str) -> Row {
    let (item, quoted) = (queued.apply(item), quoted.map(|it| queued.apply(it)));
    Row {
        changing: matches!(item, Cow::Owned(_)),
        restart: queued.view.is_some_and(|it| item.is_restart(it)),
        ..Row::of(queued.group, &item, quoted.as_deref(), me)
    }
}

pub(crate) fn listing(listing: &Listing) -> views::Listing {
    let people =
        listing.people().into_iter().map(|(Person { account, person }, peers)| views::Listed {
            person,
            account: account.to_string(),
            display_name: listing.display_names.get(&account).cloned(),
            devices: peers.iter().map(|peer| peer.device.to_string()).collect(),
        });
    views::Listing {
        people: people.collect(),
        more: listing.more,
        absence: listing.absence.filter(|_| listing.awaited.is_empty()).map(|it| it.to_string()),
        generation: listing.direct_generation,
        has_blocked: listing.has_blocked,
    }
}

/// The name by which the page knows an invitation.
pub(crate) fn invitation(key: &[u8]) -> String {
    STANDARD.encode(key)
}

pub(crate) fn account(device: &Device, notes: &Notes) -> views::OwnAccount {
    let own = |it: &ListedDevice| views::OwnDevice {
        device: it.id.to_string(),
        invitation: invitation(&it.invitation),
        name: notes.device_names.get(&it.id.to_string()).cloned(),
        enrolled_ms: it.enrolled_ms,
        revoking: device.is_revoking(it.id),
    };
    let awaited = device.awaited_groups().groups.iter();
    let blocks = device.blocks().iter();
    views::OwnAccount {
        display_name: device.device_list().display_name().into(),
        name_refusal: notes.name_refusal.clone(),
        passed_over: device.is_passed_over() && !notes.knows_passed_over,
        awaited: awaited
            .map(|it| views::AwaitedGroup {
                id: it.group.to_string(),
                direct: it.group.is_direct(),
                adder: it.adder.clone(),
            })
            .collect(),
        devices: device.device_list().valid_devices().map(own).collect(),
        announcements: device.announcements().iter().map(announcement).collect(),
        blocks: blocks
            .map(|it| views::Blocked { account: it.account.to_string(), person: it.handle.clone() })
            .collect(),
    }
}

/// How the device's push subscription stands.
pub(crate) fn push(device: &Device, notes: &Notes) -> views::Push {
    let (status, why) = match device.push_status() {
        PushStatus::Off => ("off", None),
        PushStatus::Pending => ("pending", None),
        PushStatus::On => ("on", None),
        PushStatus::Dropped(denial) => ("dropped", Some(denial.detail)),
    };
    views::Push {
        key: device.push_key().map(Vec::from),
        lacks_key: notes.lacks_push_key,
        hosts: notes.push_hosts.clone(),
        forbidden: notes.is_push_forbidden,
        status,
        why,
    }
}

pub(crate) fn announcement(announcement: &Announcement) -> views::Announcement {
    let device = match announcement {
        Announcement::NewDevice { device, .. } => Some(device.to_string()),
        Announcement::ListRewritten => None,
    };
    views::Announcement { device }
}
