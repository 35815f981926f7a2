# Everyday use of the web app: state that outlives a screen, and screens that say only what is known

A trial of `a4df72f` as a new user lost words and was told things that were not so. The faults were of a few kinds. Each right result is a step of
`web/tests/everyday.spec.ts`.

## A draft was only its words

The reply, the edit and the attached files were state of the chat's component. Leaving lost them, and an edit's words came back as a new message.

All three parts are now kept for each group, in the page and in the vault, under names of their own, so old drafts need no migration. The vault holds the
position of the message that is answered, and no copy, which would outlast a deletion. An edit is a copy, so every group's is checked at each erasure, whether
or not its chat is open. Keeping files in memory alone would have been enough for Back, but not for a phone that ends the tab. The cost is one more write of each file.

## What was queued did not show

A second edit made offline began from the words before the first. Queued edits, deletions and reactions are now laid over each row as it is shown. Folding them
into the history was rejected, as a refusal would then have to undo them, and a deletion cannot be undone. A queued deletion says "will be deleted".

"Send again" was remembered by a component too. The failure is now erased in the save that queues its replacement, and a second request finds nothing to
replace. A refused file is kept until then. After a reload it is recovered from its sealed parts, which was cheaper than saving each queued file twice.

## Read meant "the view is at the end"

The view followed the end through a burst, so 41 messages were marked read and 14 shown.

| Option | Verdict |
|---|---|
| Stop following while catching up | A burst can also be live, or come while the tab is hidden |
| Stop if one batch overflows the view | A backlog comes in many batches, each of which may fit |
| Mark read only after a second | Leaving a chat at once would leave what was seen unread |
| Never scroll past a message that has shown for under a second | Chosen. What is marked stays on the screen |

A search was asked again only at an erasure, as it may read all of history. It now reports how far the history reached when it began, and is repeated while that
is behind: at once when it comes back into view, and otherwise a second after the last. It asks for one match more than it shows, so that it can offer more.

A mention's notification has a tag of its own, and a batch is a mention if any of its messages is. A tick goes when its person does, but a name that was never a
member's stays, so that a misspelling is still refused.

## A panel appeared under the finger

Only buttons for what cannot be undone ignored the second half of a double tap. Now no panel takes a tap for its first 500 ms, nor the page for 300 ms after one
closes. Keys work at once.

## Devices

- **Links.** Only the latest was awaited. Now the last 64 are. They used to be dropped on expiry if the device seemed connected, which it also does on waking, before it
  has the list. That matters on an iPhone, where linking the installed app puts Safari to sleep. They need no polling either, as the relay pushes the list.
  The command line had no such fault: each `devices link` waits for its own.
- **A new device** cannot see its person's other groups. It said that the others were "in all your groups", and now says what it can see.
- **A revoked device** queued what it was asked. The library now refuses, and saves that it was told, as each command is a new process. That is only a relay's word, so the
  command line asks again before it refuses, and any relay's acceptance clears it. The first command after a revocation may queue its message before it hears. So the test
  that expected exit code 8 of that command now expects 8 with the message queued, or 3 with nothing queued.
  The simulator's users also took it that any phone can make a group, which failed three of its tests. They now require a revoked one to refuse, with the same seeds.
- **Erasing** destroyed the only key with which a person could revoke their last device. It now revokes first, and goes on after a reload.

## A name of spaces

An empty name means "leave the name" beside a topic, and wiped it when alone. The library now refuses a blank one.
