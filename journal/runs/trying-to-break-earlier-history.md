# Trying to break earlier history

Somebody who had not written [earlier history](../decisions/earlier-history.md) read it, and then used the command line as the guides say, on one or three real relays. The web app and the bindings were not tried.

## What broke

**Revoking the old phone lost the history.** `devices link`, `enrol`, and then `devices revoke-this` on the old phone, or `devices revoke` on the new one: every command succeeded, and the new phone had none of the messages.
The old one could no longer make a backup. There were two causes, and [the design](../decisions/earlier-history.md#when-the-sender-is-revoked) has the options.

| Cause | Test |
|---|---|
| Parcels that had not been fetched were dropped with their sender | `a_new_phone_gets_its_history_although_the_old_one_is_revoked_first` |
| A device revoked itself before it had queued all of its parcels | `a_phone_sends_all_of_its_history_before_it_revokes_itself` |

With `devices share` killed as soon as the new phone had its seat, and then `devices revoke-this`, 0 of 4,004 messages came before the fix and all of them after it, in one run each.

The test of parcels from a revoked phone demanded that loss, as its phone had just been linked. It is now `a_phone_that_is_no_longer_new_takes_nothing_from_one_that_has_been_revoked`, with a phone of eight days and the same assertions.

Listed and not fixed: [EH1](../bugs/eh1-a-backup-brings-back-a-deleted-message.md), [EH2](../bugs/eh2-late-history-goes-with-its-sender.md), [EH3](../bugs/eh3-the-own-group-can-be-named.md) and [EH4](../bugs/eh4-earlier-reactions-have-no-account.md).

## What held

| Tried | Seen |
|---|---|
| Edits, reactions, deletions and an admin's, before the link, during it and after | Both phones' exports were alike, and `read --all` had no deleted words. |
| A disappearing message, edited after the link | Neither version reached the new phone. A sibling's read mark started no lifetime. |
| Editing, answering and reacting to earlier messages from the new phone | As on the old one. |
| A recovery code, with a direct conversation, an accepted stranger's group and a contact's | `restore` left all 7 messages out before the seats and added them after. A phone linked from that one had them too. |
| Removal, a link while she was out, and a new addition; then a deletion, a link from the second phone and an older backup | Each phone had the same messages, and the deleted one stayed so. |
| Read marks and mutes on three devices | They came to agree. `mute` itself did not tell the others, and that device's next command did. |
| One of three relays killed during a link of 3,000 messages, the link killed, and twenty commands with limits of 0.1 to 0.6 s | All came, once and in order. |
| `restore` killed after 1,778 of 3,000 | The next one finished it. |
| Backups that were empty, cut, doubled, another's, a folder or endless, or had a byte order mark, a last newline or CRLF | Each was refused with exit code 2, and nothing was taken. |
| A file named `a: b] ada: c.txt` in an export | It made up no sender. |
| A sibling of the last release | It works on, and takes no history. See EH3. |
| `read --json --after 0` | Positions rise, and are exact below 2^53. Earlier messages can arrive behind a position that a script has passed, which the guide now says. |

## By reading only

- The hidden group's messages are ignorable, so they ask for no push.
- Any valid device of the account can make up history for a sibling, one that the operator invited too. SECURITY.md now says so.
- A message of the old epoch that is logged after the new phone has read a later one can keep its old words there, if its edit arrives after its parcel was made and before that is taken in.
