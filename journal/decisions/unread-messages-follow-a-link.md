# Unread messages follow a link

**The problem.** Earlier history lay behind every read mark. So what was unread at a link had no badge on the new phone, and reading it there never cleared it on the old one (XF5).

**The rule.** Once a group's parcels are in the log, the giver says where her unread messages begin. The taker puts its one read mark back to there, if she has yet to move it.

A group's earlier positions are in the order of its records, and just below its own. So counts, mentions, `read --new` and the web app's line of unread messages all work as they did.

| Option | Why not |
|---|---|
| Append the unread ones as the device's own | Parcels come newest first, and after what it has read itself. That breaks each sender's order. |
| A second mark below the floor | Every count and reader would need both. |
| Put the mark back with each parcel | She might read in between, and the mark cannot leave a hole. |
| Have the taker make [spans](shown-is-not-read.md) of what it passes | It cannot see where a disappearing message stayed behind, or the giver had a gap. The giver makes them, from its own lines, and the taker claims them as far as it has read. |

**What attacking the design found.**

- A parcel that is lost, or a storage limit, leaves a hole that the mark would pass. The taker then claims no span, so those messages stay unread on the giver.
- `read` and `chat` may have loaded the mark before it went back. They move it only from where they found it.
- A device that links another before its own history has come tells that one again.

**What it costs.** The giver reads its unread lines once more, and sends one note for each group that has any. If she opens a group on the new phone before its history has all come, those messages are unread only on the old one, as before.

**Checks that changed.** Four held that no earlier message is unread. `linked_phones_end_up_reading_as_the_old_one_whatever_fails_meanwhile` and the simulator's `earlier_history`, in which nobody reads, now want every message unread. `a_linked_phone_gets_what_lasts_as_it_now_reads_and_none_that_was_read_is_unread` reads before the link. The web app's test of a link wants the badge on both phones.
