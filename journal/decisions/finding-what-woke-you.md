# What waits behind the read mark is kept beside its message

**Problem.** Trying 0.1.0 as a new user showed that someone who opens the app for one message cannot find it. A chat was read only at its end, nothing led
to a mention, and an edit that added one told nobody. A refused edit lost its words, since [N74](../bugs/n74-a-failed-edit-outlasted-its-message.md).
The options below were weighed by reading the code. None was timed.

## A place in a backlog

| Option | Outcome |
|---|---|
| Save a scroll position beside the read mark | Two marks that can disagree, and a count that never falls |
| Mark what has been in view for a second | A burst that lands in an open chat loses its first screenful, though nobody may be looking |
| **Mark what leaves the top of the view** | Chosen. Only scrolling moves it, and the chat reopens where it was left |

A jump suspends this until the view is back at the mark. Otherwise one tap on a mention would clear all before it.

## Added mentions and refused edits

Both concern an old message, perhaps in a segment that is not in memory, and both must end when that message is deleted or disappears.

| Option | Outcome |
|---|---|
| Move the read mark back | Everything after the message becomes unread again |
| Keep the words in the notice of the failure | The notice is in another segment, so nothing erases it with the message. That was N74 |
| Put the words back in the draft | That was [N99](../bugs/n99-an-edit-outlasted-its-message-as-a-draft.md) |
| **Keep both in the summary of the message's segment** | Chosen. Each change of a segment rewrites its summary in the same save, and drops what no longer applies |

The model test of `History` failed at first, rightly: its model knew only of mentions after the read mark. It now follows added ones too.
The command line has no summaries and no index of records, so `notify` reads a group's timeline once for each page in which an edit mentions its user.

## Display names

A name is in its person's device list, and not in the tree. A search by prefix counts as 256 KiB against a device's rate, so a screenful of them would hold up
its messages. A lookup by handle is charged by its size, and lookups share their rounds of marks. So the device looks up only those on show, eight at a time, and caches the answers.
To find a name that it has never shown, it needs the relay, whose index holds each name's whole key and its last word's. Indexing every word would let one name cost 64 entries.
That index is apart from the handles', so that no crowd of namesakes slows a lookup by handle. Its memory at two million accounts has not been measured.

## Smaller choices

- A left group is listed for as long as it has history. So it comes back by itself. Only the wait for its removal needs [stored state](../bugs/n660-fixes-that-held-only-in-the-tested-case.md).
- Back closes a sheet by undoing the traversal. Giving each sheet an entry in the tab's history would race with any sheet whose button goes to another screen.
- An excerpt finds its match by bisection, as a search key's offsets are not its text's.
