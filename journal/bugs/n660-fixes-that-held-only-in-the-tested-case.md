# N660 to N664: Fixes of the web app held only in the case that was tested

**How we knew.** Each fault behind [finding what woke you](../decisions/finding-what-woke-you.md) was read against the app again, and direct conversations were tried as two users would, on real relays.

| Bug | What happened | Why its test missed it | Fix |
|---|---|---|---|
| N660 | A group that the user had left could not be taken off the list until another member came online | It had an admin remove the user, which needs no later commit | It can be deleted once the log has the leave |
| N661 | `@qui` did not suggest Dara Quinn, unless her name had been on show, or the user paused after `@` | Its person had just written in the chat | The names of the first 250 people are fetched, whatever is typed |
| N662 | A direct conversation's header, details and line had no display name, and a search by one missed it | Direct conversations came later | They show it after the handle, and the search has it |
| N663 | A tap on the push for a new conversation said "No such group here" until the Welcome came | Loopback hid the wait | The app says that it is waiting, and whether it is offline |
| N664 | A direct conversation said "You were added", and once it had ended, "Ask a member to add you again" | It did not read these | The app's notice and the command line's advice allow for one |

## Deleting a group before its removal

The device goes on reading the log, and ends with a notice of its removal. The options were weighed by reading the code.

| Option | Outcome |
|---|---|
| Only hide it while its history is empty | The next entry lists it again |
| Drop the entries of any left group with an empty history | A user who had cleared a group, and is then removed, loses the messages that come in the same batch |
| A lasting flag that hides it | Its new messages are stored where the user cannot see or delete them |
| **Remember the deletion until the removal, and drop its entries** | Chosen. Being added again ends it too |

## Suggestions

Members searches the directory for what is typed, and the first plan was to share that code. In the composer it would give the relays a word of the message.
So in a group of over 250, the others are suggested by display name only if that is cached. Their handles always work.

## Left as it is

- A device's name shows only on the device that gave it. Sharing it needs a field in the signed device list.
- Choosing someone under "Write to someone" starts the conversation, so they see it before anything is written.
- A request that its sender has ended must be accepted or declined before it leaves the list.
- The app is now 1.89 MB with `gzip -9`, of which 1.70 MB is WebAssembly. Its target is 1.5 MB.
- `hawser remove @bram bram` is accepted, and ends the conversation as leaving does.

## What held

A browser and a command line each started the conversation and sent 15 messages while a relay was killed, once for each of three relays. Both had all 30, once and in one order.
