//! Serving what the page asks for.

mod request;

use hawser_client::action::GroupAction;
use hawser_client::people_list::PeopleList;
use hawser_client::timeline::Operation;
use hawser_client::{Intent, Person, PolicyEdit, Storage};
use hawser_protocol::wire::{Payload, Policy, PushSubscription, Text, Who};
use serde_json::{Value, json};

pub(crate) use self::request::Request;
use self::request::{Rule, Sending};
use crate::error::Error;
use crate::phone::Phone;
use crate::{queries, rows};

/// How soon a second device must use its invitation.
const LINK_MS: u64 = 10 * 60 * 1000;

pub(crate) fn serve(phone: &mut Phone, request: Request, now_ms: u64) -> Result<Value, Error> {
    let act =
        |phone: &mut Phone, group: &str, action| phone.act(group.parse()?, action, None, now_ms);
    let request_change =
        |phone: &mut Phone, group: &str, intent| act(phone, group, GroupAction::Change(intent));
    Ok(match request {
        Request::Overview {} => json!(queries::overview(phone)?),
        Request::Group { group } => json!(queries::group(phone, group.parse()?)?),
        Request::Timeline { group, around } => {
            json!(queries::timeline(phone, group.parse()?, around)?)
        }
        Request::Codes { group, since } => queries::codes(phone, group.parse()?, since),
        Request::Members { group, filter, limit, also } => {
            queries::members(phone, group.parse()?, bare(&filter), &also.unwrap_or_default(), limit)
        }
        Request::UnverifiedRejoin { group, limit } => {
            queries::unverified_rejoin(phone, group.parse()?, limit)
        }
        Request::Presence { group, people } => queries::presence(phone, group.parse()?, people),
        Request::Respell { people, group, handles } => {
            queries::respell(phone, &people, group.map(|it| it.parse()).transpose()?, handles)
        }
        Request::Onward { groups } => queries::onward(phone, &groups),
        Request::Search { words, limit, group } => {
            queries::search(phone, &words, group.map(|it| it.parse()).transpose()?, limit)?
        }
        Request::Mention { group, after } => {
            let seen = phone.notes.mentions_seen.get(&group).copied().unwrap_or(0);
            phone.history.next_mention(group.parse()?, after.max(seen))?.into()
        }
        Request::Locate { group, record } => {
            phone.history.message(group.parse()?, record)?.map(|it| it.position).into()
        }
        Request::Reactors { group, position } => {
            queries::reactors(phone, group.parse()?, position)?
        }
        Request::Names { people, max_age_ms } => {
            let names = &mut phone.notes.display_names;
            if phone.device.serving_relay().is_some() {
                names.refresh(&mut phone.device, &people, max_age_ms, now_ms);
            }
            people.iter().filter_map(|it| Some(json!([it, names.get(it)?]))).collect()
        }
        Request::GroupsNamed { words } => queries::groups_named(phone, &words),
        Request::ReadList { text } => {
            let rows = PeopleList::parse(&text)?.rows.into_iter();
            let rows = rows.map(|it| json!({ "row": it.number, "person": it.person }));
            json!({ "rows": Vec::from_iter(rows), "titles": PeopleList::title_rows(&text)? })
        }
        Request::Lacking { device } => phone.device.groups_without(device.parse()?).count().into(),

        Request::Create { name, people, announcements } => {
            let admins = vec![phone.device.account()];
            let (add, post) = (who(announcements).into(), who(announcements).into());
            let policy = Policy { add, remove: Who::Admins.into(), post, admins };
            let group = phone.device.create_shared_group(&name, policy, now_ms)?;
            phone.notes.operations.note(group, Operation::Creation, "make this group");
            let group = group.to_string();
            if !people.is_empty() {
                request_change(phone, &group, Intent::AddPeople(people))?;
            }
            group.into()
        }
        Request::Direct { person, account, generation } => {
            let person = bare(&person).to_owned();
            let peer = match account {
                Some(account) => Person { account: account.parse()?, person },
                None => phone.device.known_person(&person).ok_or(Error::UnknownPerson)?,
            };
            let generation =
                generation.or_else(|| phone.siblings.next_generation(&phone.device, peer.account));
            phone.device.find_direct(peer, generation, now_ms)?.to_string().into()
        }
        Request::Send(Sending { group, text, reply_to, lifetime_s, replaces }) => {
            let group = group.parse()?;
            let text =
                Text { body: text, ..phone.blank_text(group, (reply_to, lifetime_s), replaces)? };
            phone.replacing(group, replaces, |it| it.send(group, &text.into(), now_ms))?.into()
        }
        Request::Correct { group, id, text, done } => {
            phone.correct(group.parse()?, id, text, done, now_ms)?;
            Value::Null
        }
        Request::CheckRoom { bytes } => match bytes <= phone.device.file_room_bytes() as u64 {
            true => Value::Null,
            false => return Err(Error::NoRoomForFiles),
        },
        Request::Limit { bytes } => {
            phone.notes.limit_bytes = bytes.map(|it| it.max(Storage::LEAST_LIMIT_BYTES));
            Value::Null
        }
        Request::Discard { group, position } => {
            phone.replacing(group.parse()?, Some(position), |_| Ok(Value::Null))?
        }
        Request::React { group, record, emoji } => {
            act(phone, &group, GroupAction::Send(Payload::reaction(record, emoji)))?
        }
        Request::Edit { group, record, text, replaces } => {
            let edit = GroupAction::Send(Payload::edit(record, text));
            phone.act(group.parse()?, edit, replaces, now_ms)?
        }
        Request::Delete { group, record } => act(phone, &group, GroupAction::Delete(record))?,
        Request::Retract { group, id } => phone.retract(group.parse()?, id, now_ms)?,
        Request::CancelFetch { position } => {
            phone.cancel_fetch(position);
            Value::Null
        }
        Request::Label { group, name, topic } => {
            act(phone, &group, GroupAction::Relabel { name, topic })?
        }
        Request::Add { group, people } => request_change(phone, &group, Intent::AddPeople(people))?,
        Request::Remove { group, people } => {
            request_change(phone, &group, Intent::RemovePeople(people))?
        }
        Request::PrepareToSend { group } => {
            phone.device.prepare_to_send(group.parse()?, now_ms)?;
            Value::Null
        }
        Request::DismissFailure { group } => {
            phone.device.dismiss_failed_removal(group.parse()?);
            Value::Null
        }
        Request::DismissUnadded { group } => {
            phone.device.dismiss_unadded(group.parse()?, now_ms)?;
            Value::Null
        }
        Request::Leave { group } => {
            let id = request_change(phone, &group, Intent::Leave)?;
            phone.notes.abandoned.review(&phone.device, &phone.history, group.parse()?);
            phone.abandon_corrections(Some(group.parse()?), now_ms);
            id
        }
        Request::Clear { group } => {
            phone.history.clear(group.parse()?);
            phone.siblings.handle_cleared(&phone.device, group.parse()?);
            phone.device.discard_flood(group.parse()?, now_ms);
            phone.notes.deleted.handle_cleared(&phone.device, group.parse()?);
            phone.notes.abandoned.review(&phone.device, &phone.history, group.parse()?);
            phone.forget_failures(group.parse()?);
            Value::Null
        }
        Request::Confirm { group, number } => {
            phone.device.confirm(group.parse()?, number, now_ms)?.into()
        }
        Request::Accept { group } => {
            phone.device.accept(group.parse()?, now_ms)?;
            Value::Null
        }
        Request::Decline { group } => {
            phone.device.decline(group.parse()?, now_ms)?;
            Value::Null
        }
        Request::DeclineFrom { account } => {
            phone.device.decline_from(account.parse()?, now_ms)?.into()
        }
        Request::Block { account, person } => {
            phone.device.block(account.parse()?, &person, now_ms)?.into()
        }
        Request::Unblock { account } => phone.device.unblock(account.parse()?, now_ms)?.into(),
        Request::Retry { group } => {
            phone.device.retry_group(group.parse()?, now_ms)?;
            Value::Null
        }
        Request::Restart { group } => {
            phone.device.restart_group(group.parse()?, now_ms)?;
            Value::Null
        }
        Request::Rotate { group } => request_change(phone, &group, Intent::Rotate)?,
        Request::Rule { group, rule, admins_only } => {
            let mut edit = PolicyEdit::default();
            *match rule {
                Rule::Add => &mut edit.add,
                Rule::Remove => &mut edit.remove,
                Rule::Post => &mut edit.post,
            } = Some(who(admins_only));
            request_change(phone, &group, Intent::EditPolicy(edit))?
        }
        Request::Admins { group, people, admin } => {
            let (promote, demote) = if admin { (people, vec![]) } else { (vec![], people) };
            let edit = PolicyEdit { promote, demote, ..PolicyEdit::default() };
            request_change(phone, &group, Intent::EditPolicy(edit))?
        }
        Request::Read { group, position } => {
            phone.mark_read(group.parse()?, position)?;
            Value::Null
        }
        Request::Shown { group, position } => {
            phone.history.mark_shown(group.parse()?, position)?;
            Value::Null
        }
        Request::SawMention { group, position } => {
            phone.see_mention(group.parse()?, position)?;
            Value::Null
        }
        Request::Mute { group, muted } => {
            phone.set_muted(group.parse()?, muted, now_ms)?;
            Value::Null
        }
        Request::Notify { wanted } => {
            phone.notes.notifying = Some(wanted);
            Value::Null
        }
        Request::SubscribePush { endpoint, p256dh, auth, app_url } => {
            // Release 0.1.0 kept mutes only in the notes.
            for group in Vec::from_iter(phone.device.groups().map(|it| it.id())) {
                phone.device.set_push_muted(
                    group,
                    phone.notes.preferences.get(group).muted,
                    now_ms,
                );
            }
            let (p256dh, auth) = (p256dh.into(), auth.into());
            phone
                .device
                .subscribe_push(PushSubscription { endpoint, p256dh, auth, app_url }, now_ms)?;
            Value::Null
        }
        Request::UnsubscribePush {} => {
            phone.device.unsubscribe_push(now_ms);
            Value::Null
        }
        Request::OpenGroup { group } => {
            phone.device.set_open_group(group.and_then(|it| it.parse().ok()), now_ms);
            Value::Null
        }
        Request::Awake { awake } => {
            phone.device.set_awake(awake, now_ms);
            phone.siblings.handle_preference(!awake);
            Value::Null
        }
        Request::Lifetime { group, seconds } => {
            phone.notes.preferences.set_lifetime_s(group.parse()?, seconds);
            Value::Null
        }
        Request::Erase {} => {
            phone.abandon_corrections(None, now_ms);
            phone.device.revoke(phone.device.id(), now_ms);
            phone.notes.erasing = true;
            Value::Null
        }
        Request::KeepDevice {} => {
            if phone.device.call_off_own_revocation().is_some() {
                (phone.notes.erasing, phone.notes.undone) = Default::default();
            }
            Value::Null
        }
        Request::Link {} => {
            phone.device.check_valid()?;
            let invitation = phone.device.sponsor(LINK_MS, now_ms);
            phone.device.share_with_invited(invitation.key(), now_ms);
            phone.siblings.give_history_to_invited(invitation.key());
            let (locked, passcode) = invitation.lock();
            json!({ "code": locked.to_code(), "passcode": passcode, "invitation": rows::invitation(invitation.key()) })
        }
        Request::Dismiss { device } => {
            let mut shown = phone.device.announcements();
            shown.retain(|it| rows::announcement(it).device == device);
            phone.device.dismiss_announcements(&shown);
            Value::Null
        }
        Request::DismissPassedOver {} => {
            phone.notes.knows_passed_over = true;
            Value::Null
        }
        Request::DismissLoss {} => {
            phone.siblings.dismiss_loss();
            Value::Null
        }
        Request::BeginExport { group } => phone.begin_export(group.parse()?)?.into(),
        Request::Step {} => phone.advance_job(now_ms)?,
        Request::DismissName {} => {
            phone.notes.name_refusal = None;
            Value::Null
        }
        Request::NameDevice { device, name } => {
            phone.notes.device_names.insert(device, name);
            Value::Null
        }
        Request::Share { device } => {
            phone.device.share_with(device.parse()?, now_ms)?;
            phone.siblings.give_history(&phone.device, device.parse()?, now_ms);
            Value::Null
        }

        Request::Lookup { person, prefix } => {
            phone.device.check_valid()?;
            json!({ "ticket": phone.device.lookup(bare(&person), prefix, now_ms).to_string() })
        }
        Request::Fetch { group, position } => {
            phone.device.check_valid()?;
            json!({ "ticket": phone.fetch(group.parse()?, position, now_ms)?.to_string() })
        }
        Request::Name { name } => {
            phone.device.check_valid()?;
            phone.device.set_display_name(&name, now_ms);
            json!({ "ticket": format!("name {name}") })
        }
        Request::Revoke { device } => {
            phone.device.check_valid()?;
            phone.device.revoke(device.parse()?, now_ms);
            json!({ "ticket": device })
        }
    })
}

/// A name without the sign that makes it a mention. No handle begins with that.
fn bare(name: &str) -> &str {
    name.strip_prefix(['@', '＠']).unwrap_or(name)
}

fn who(admins_only: bool) -> Who {
    if admins_only { Who::Admins } else { Who::Anyone }
}
