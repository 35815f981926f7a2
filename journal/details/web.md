# The web app: each screen, test and run

These passages left [docs/web.md](../../docs/web.md) when it was shortened for 0.2.0. They are not kept up to date, and where the two differ the guide is right.

## Putting it in front of people

The invitation follows the `#`, so no server is sent it. But a browser records the link in its history, which it may sync. So the
link's secrets are encrypted under a passcode, which the app asks for. A link names only six relays, to fit a QR code, and one of them or the fallback address must answer. An invitation that is made without `--app` needs none, and can be pasted into the app. For development, `plain = true` has a relay that
listens on loopback speak HTTP without TLS too, which browsers count as secure.

## How it is built

- The worker drives the same `Device` as the command line. It saves, and only then speaks.
- During a backlog, up to three more workers verify signatures. They see those messages, and no secret key. If they cannot run, the device verifies by itself.
- One tab runs the device, and another can take it over. [A fence in the
  database](../decisions/one-tab-holds-the-keys.md) stops the first, even if it was frozen.
- All that it stores is [sealed](../decisions/a-browsers-seeds-are-in-a-file.md), and what it replaces is destroyed.
- The page holds [120 rows of a timeline](../decisions/the-page-holds-a-stretch.md), however long that is.
- The worker holds [a few segments of history](../bugs/h16-a-long-history-stops-the-web-app.md), and a summary of each of the others.
- Edits, reactions and deletions are [folded in the client library](../decisions/conversations-are-folds.md). Unread
  counts, mutes and what is worth a notification are decided there too.
- What is typed and not yet sent is sealed too, within half a second, as are attached files and an open reply or edit. Words that could not be sent go back in the box. The exception is an edit of a
  disappearing message, which is never kept as a draft. If it is not sent, it is dropped, and the app says so. So is an open edit whose message is deleted.
- Words that you send are [logged at once](../decisions/the-page-logs-its-words.md), so if the page dies they are either sent or back in the box.
- A draft and its files are cleared in the same save that queues them. A tab that another takes over from shows any words that it could not save. Up to 100 MB of files can wait to be sent, and more are turned down together.
- A reply stays one if its message is deleted or disappears while it is being written.
- Your queued edits, deletions and reactions show at once, with a clock. A message that failed can be sent again or discarded, and either removes it. Until then the list of groups marks it, and its chat leads to it.
- A queued text can be cancelled or corrected until it has left the device. A correction keeps its place, reply and lifetime, and later messages wait until you send it. A queued edit or reaction fails if you have made a later one to that message on another device. A refused edit keeps its words until you send it again or discard it, or its message goes.
- A chat is marked read as you scroll past its messages, and while the view follows its end. Nothing counts while a sheet or a photo covers it. What a jump to a mention, a match or your own new message passes over stays unread until you go back to it, or tap "Go to the latest". The view stops following rather than push out a message that has shown for less than a second.
- A service worker keeps the app, so it opens and takes messages with no network. It keeps dialling even if the browser says that it is offline. A relay that has been silent for some seconds counts as none.
- People who have yet to enrol can be added, and are listed with "No device yet". A [recovery code](../../docs/operations.md#a-lost-phone) is opened or pasted like an invitation, and the app first says what it will revoke.
- Erasing a device first sends what is queued and revokes it, so that it leaves its groups. With no connection that waits, unless you choose not to. It shows what could not be sent, and stops if you would lose a group although you have another device.

## Notifications

Once you are in a group, the app offers notifications, and asks the browser only if you agree. They can be switched on or off under "You and your devices",
which also says whether they come while the app is closed, and if not, why. That takes [push on the relays](../../docs/operations.md#push), and on an iPhone the installed app.

- A notification says "You have a new message" or "You were mentioned". It names no group, sender or words, as a browser keeps it in the clear.
- Each one alerts, unless it follows another for its group within three seconds. A mention's is not replaced by a later message's.
- A muted group tells only of mentions.
- A tap opens the app, closed or not, at the message, or at the first of a burst. Opening a chat takes its notifications away.
- The app checks its subscription whenever you come back to it, and replaces one that has been dropped or is for another key.

## Catching up

A group that is far behind shows how much has been read. What you write there waits until all of it has, as it may say that a member's phone was revoked.
The view stays with your message meanwhile, and what passes it stays unread.

## Finding things

- A chat opens at its first unread message. The `@` button goes to each unread mention in turn, and to any that an edit has added to an older message.
- The list of groups ends with those that wait for a member to add this device. They have no names until then.
- A mention is bold only if it is of a member. There is no `@all`.
- Search covers all groups, or one from its header. A long one shows its hits as they come. A message's actions list who reacted.
- "Storage limit", under "You and your devices", bounds the messages and copies of files that are kept. Beyond it the copies of files that the relays still keep go first. Then the oldest messages are deleted with their files, for good, in any group, read or not, and a notice takes their place. Failed messages and their files stay, and do not count.
- A display name follows its handle, after a `~`, as anyone can take any name. The app fetches the names of those on show, keeps 512, and refreshes them daily.
- A safety code stays still while its screen is open. If keys change meanwhile, two people choose the same epoch from a list.
- Each of your devices shows when it joined, and can be given a name, which only the naming device shows.
- A group that you have left goes from the list when you delete it in its details.

## Direct conversations

"Write to someone", a member's row, a message's actions and a search each open your [one conversation](../../docs/cli.md#direct-conversations) with a person. It has the tag "Direct", which no group can give itself.

## Requests, and groups in trouble

A group that a stranger added you to has a banner to accept it, decline it or block its sender, and is [bounded until then](../../docs/cli.md#requests).
Blocking leaves a group's request as it is, and offers to decline all of that person's. One that has ended stays until you clear it.
"Blocked people", under "You and your devices", blocks and unblocks anybody. A group that
is [set aside](../../docs/cli.md#a-group-in-trouble) has one that says why, and one whose messages are [delayed](../../SECURITY.md#delayed-messages-and-forward-secrecy) says how many. A message that [may not go yet](../../docs/cli.md#why-a-message-waits) says why, in place of "Sending".
If a removal fails, the group takes no message until you have dismissed the banner that says so.

A group's details can delete its messages from this device. If the browser's storage fills up, the app stops, and offers to open offline so that you can do that.

## Photos and files

A file of up to 25 MiB is attached, pasted or dropped. It is queued like a message, so it can be sent offline.

- Only a picture's pixels go: no location, time or camera. Its transparency and its movement are kept.
- A still one is shrunk to 2,560 px, but its shorter side never below 1,440 px, so a long screenshot stays legible. Beyond 16 megapixels a PNG keeps its size, and others are shrunk to that.
- Files that are sent together have one caption. If its file is cancelled, it passes to the next, or else goes back in the box.
- Pasted words that come with a picture of themselves, as from a spreadsheet, are taken as words.
- A photo of up to 3 MiB is fetched when it comes into view. Anything else waits to be asked for, and so does the showing of one with over 13 megapixels.
- What a sender calls a file decides nothing. It is shown only if its own header says JPEG, PNG or GIF, of at most 52
  megapixels. All else, SVG and HTML included, is only ever downloaded, under a type that no browser opens as a page.

## Tests

`make test-web` runs Chromium against three real relays and members on the command line. `push` runs Firefox.

| In `web/tests` | Tries |
|---|---|
| `talking` | A dead relay, an absence and a removal; replies, edits, rules, mutes, and members from a file |
| `text` | Where links end; search without accents; a spreadsheet's list with bad rows |
| `keys`, `vault` | Reloads, a second tab, a killed browser, a second device; a group that nobody vouches for; a profile that is stolen, or restored |
| `pictures` | Long, transparent and moving pictures; pasting; a cancelled file's caption |
| `writing` | Translators, punctuation after links, mentions, repeated notifications, large and right-to-left text |
| `kills`, `deaths` | A tab that dies at each step of its saves, while it sends, receives and changes keys, or just after Send |
| `files`, `unopened` | A photo's location, deletion and lifetime; 25 MiB through a reload and a dead relay; hostile files |
| `install` | A static host, Chromium's own check that it installs, starting offline, a simulated camera on a QR code |
| `access` | Each screen against axe's WCAG 2.2 AA rules, light and dark, 320 and 1,280 px wide; a keyboard alone; live regions |
| `losses`, `updates` | Eviction, double taps, drafts, full storage, unfit browsers; a host that mixes two builds |
| `everyday` | Queued changes, replies and edits through reloads, sending again; bursts, searches and notifications; installing, linking, revoking and erasing |
| `finding` | A place in a backlog, mentions, names and a group's search; queued texts and refused edits |
| `hostile`, `traces`, `notices` | Texts that are costly to show or to keep; words left in a profile or on the screen; a change of phone |
| `answers` | Changes that are queued, refused or so already; a failed removal; the last admin's successor; a paused request |
| `direct` | Direct conversations: starting from both sides, ending, blocking, and waiting for someone to enrol |
| `requests`, `disks`, `demo` | A stranger's group, blocking, and an admin's deletion; relays whose disks are full; the link that `make demo` prints |
| `push` | Subscribing, a push with the app closed, a tap, a mute and a lost subscription, through a stand-in push service on loopback |
| `push-claims` | What the app says of pushes when the relays have no key, or forbid its push service |
| `words`, `truth`, `screens` | Corrections, slow files, takeovers and failures; what screens say after a leave, a revocation, an eviction or an update, or with hung relays; mentions |
| `upgrades` | A profile that release 0.1.0 wrote |
| `recovery` | Being added before enrolling, and replacing a lost phone |
| `linking` | Linking on a slow link that drops; an invitation that was passed over |
| `slow-link` | Joining a group of 8,000 at 750 and 300 kbit/s |
| `history` | A failed save among deletions in many segments; messages that a poisoned Welcome delays |
| `timeline` | 50,000 messages: catching up, searching and scrolling |

With a keyboard, Tab reaches the timeline as one stop, the arrows move between its messages, and Enter offers what
can be done with one. `make pictures` takes the pictures here again.

## Speed

Six runs of `make bench-web`, in headless Chromium on a busy 32-core Xeon VM, with the relays on loopback. A phone and
a real network will be slower. The group has 8,000 members and a full tree, and its 500 epochs are key rotations by 25
of them. Joining and catching up run from the network's return until the page shows a message that was sent last.

| | Target | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|---|
| The machine's load average, at the end | | 25 | 50 | 31 | 154 | 56 | 47 |
| Joining, s | 3 | 1.4 | 1.6 | 1.7 | **3.1, a miss** | 1.8 | 1.7 |
| Catching up on 500 epochs, s | 3 | 0.6 | 1.0 | 0.7 | 1.7 | 0.7 | 0.9 |
| Listing the members, ms | | 120 | 125 | 117 | 188 | 148 | 137 |
| Finding one, ms | | 45 | 55 | 66 | 111 | 71 | 83 |
| Catching up on 50,000 messages, s | | 8 | 11 | 11 | 11 | 9 | 9 |
| Opening the app with those, s | | 0.7 | 0.8 | 0.9 | 1.3 | 0.6 | 0.8 |
| Searching them, ms | | 87 | 78 | 71 | 101 | 65 | 131 |
| Late frames, of 600, scrolling at 3,000 px/s | | 1 | 6 | 7 | 22 | 3 | 10 |
| A first message, with its change of key, s | | 0.3 | 0.3 | 0.4 | 0.5 | 0.3 | 0.4 |
| The longest frame in any of this, ms | No freeze | 83 | 67 | 83 | 133 | 83 | 100 |

Every file of the app comes to **1.68 MB** with gzip, **a miss** against a target of 1.5 MB. WebAssembly is 1.5 MB of that. [The
journal](../decisions/neighbours-share-a-page.md) says where joining's time goes.
