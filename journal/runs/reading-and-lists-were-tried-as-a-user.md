# Reading, lists and upgrades were tried as a user would, and their altered tests reviewed

A tester who wrote none of them tried [lifetimes](../decisions/lifetimes-start-when-shown.md), [catching up by group](../decisions/catching-up-is-per-group.md), [lists](../decisions/lists-of-people.md), [typed text](../decisions/typed-text-is-folded.md),
[the last admin](../decisions/anyone-may-remove-spares-admins.md) and [old stores](../decisions/stored-formats.md). Each trial had one real relay, with the command line or Chromium. Times are of a test build on a busy machine.

## What broke

[N220](../bugs/n220-printed-words-did-not-start-their-lifetime.md) and [N221](../bugs/n221-a-restored-device-left-before-rejoining.md) are fixed. [N222](../bugs/n222-a-mention-also-names-a-shorter-handle.md), [N223](../bugs/n223-turkish-case-is-not-folded.md) and
[N224](../bugs/n224-an-old-open-group-can-lose-its-last-admin.md) are open.

A link to `/wiki/JR東日本` led to `/wiki/JR`. No rule can always tell a path from the words after it. A link that begins the text or follows a space now keeps such a path, as its writer uses spaces.
One that is joined to earlier words still ends there, and so does any at hiragana or Hangul, which are mostly particles. The price is that Chinese words which directly follow a leading link join it.
Our first pattern looked back from each change of script for the link's start. That was quadratic, and took 35 ms on 2,000 alternating characters, so it now scans forward.

## What held

| Trial | Result |
|---|---|
| The process that had begun a backlog of 40,000 was killed, beside two followers. Then the same, with the relay killed too | Both printed each message once and in order, and not the one that the backlog's end deleted |
| The first command on a store of 0.1.0, with 20,000 unread disappearing messages, was killed after 10 to 250 ms | Five stores were unconverted and one converted. All six then had 20,000 unread messages and timers |
| A new command ran beside an old `notify`, on an old relay | The old one exited with 6 and named the formats. After the relay's upgrade, what each version had queued arrived once |
| `add bram` was queued offline, and another admin added and removed `Bram` | It failed aloud, and he stayed out |
| Both admins left at once, where anyone may remove | The third member succeeded them, and only admins could still post |
| Lists with a byte-order mark, in UTF-16, empty, and with unknown names | The right people, rows and exit codes |
| 7,991 rows in the browser, of which one was known | The 7,990 were named within 13 s, and the one had joined by 20 s |
| A message disappeared while a reply to it was being written, and the page was reloaded | The draft stayed, and the message's words were nowhere in the store |

An old `chat` was not tried, but shares the device as `notify` does. Nor was a browser's old profile, beyond its fixture's test, or most of the web app's everyday fixes.

## Leads that need no fix

- **`--timeout` cuts a transfer.** By the code, the default does not. The guide of 0.1.0 said that a command exits with 4 if nothing is confirmed within `--timeout`, which is what now happens. No slow link was tried.
- **`read` leaves the mark.** The old guide promised only that `--new` starts at what has not been read. Such a `read` says so, and `--new` repeats its lines.
- **`notify` waits for every backlog.** An alert came after 2.3 s behind 40,000 messages in another group. It is a delay, which ends at the head seen on connecting.
- **`search` with a short `--timeout`** printed a message that the rest of the backlog deleted, with a warning that it was out of date.
- **The directory's search index** is rebuilt by a worker of the class `Storing`, one shard a job, and never by the node's loop. For a million accounts in 42 shards, a third with accents,
  decoding every snapshot with its index took 2.4, 1.3 and 1.6 s on one thread. The index's share was not measured apart.

## The altered tests

| Test | Verdict |
|---|---|
| The simulator's revoked phones | As strict. It trusts the phone's word that it is revoked, but the checker fails any phone that is turned away without cause |
| A revoked device's `send` | Weaker, as it accepts 3 or 8 and nothing else required 8. `a_message_that_was_queued_before_a_revocation_is_not_called_refused` now does |
| `storm.py` | The same load and checks, but narrower: the admin can still leave, and no storm has that now. Smaller tests cover succession |
| N199's | Stricter. It requires exit code 5 and the group's name, where any failure passed |
| Unread expiry | As strict for the new rule, with the same gap and erasure. The followers' scene now has a message that was shown, and no longer one that expired unshown |
| "Moments left" | Its case is gone. Its successor checks the whole lifetime to the millisecond, for the same dates and one more |
| `slices.rs` | As strict. The count of steps is unchanged, and the expected order no longer comes from the product's code |
| N182's | **Not as strict.** It required no failure in 19 seeds, and now allows two, while the expected failure has four times the load and no count of saved messages. Those two could have lasted any time, so we limited them to 5 s. The rare failure at the old load has no expected failure, and N182 rightly stays open. The old expected failure has since been restored |
