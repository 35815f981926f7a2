# A disappearing message's lifetime starts when it is shown

**The problem.** A lifetime ran from the record's date, which is the relay's word, to a time on the device's clock. Any difference between the two clocks came off the lifetime, or was added to it.
[N118](../bugs/n118-a-relay-could-keep-a-message-from-disappearing.md) tried three rules with those two inputs, and showed that none can work. In a trial, a clock that was an hour fast erased an hour's message on arrival, although the greeting had told the device of the error.
Plain `read` also marked as read what it had not printed, so such a message went with no gap.

**The rule.**

- A lifetime starts when the words are first shown, and both of its ends are on the device's clock. A steady error then cancels.
- A message that is never shown goes 30 days after its lifetime would have ended, counted from arrival, and leaves a gap. Otherwise muted groups and second devices would keep it for good.
  Since that is a loss, it starts by the later of the device's and the relays' clocks, and ends by the earlier.
- The read mark never passes an unread message that `read` left out.

That deleted the day's cap on dates, the gap for a message with moments left, and the follower's ten seconds of grace.

**Options.**

| Option | Why not |
|---|---|
| The read mark as the sign of showing | A mark passes what was skipped, and misses what a search shows. Each message has a timer instead, and the page watches which are on the screen. |
| Counting `notify` as showing | It prints only "A disappearing message", so a running `notify` would erase every one unseen. The list of groups now hides unshown words likewise. |
| An entry in the timeline for each showing | Only the process that holds the device appends, and any process may print. |
| A new field in entries and items | Every stored one would need converting. Natively, timers have a table; in a browser, they follow a segment's items. |

**What release 0.1.0 stored.** What it had marked as read keeps its time, and the rest becomes unshown. A native store is converted in one transaction when it is first opened, which reads its whole timeline once. A browser rewrites only the segments that hold such messages.

**Wherever else a device erases by a clock,** by reading the code:

| What | Judged by | Change |
|---|---|---|
| Masks in escrow | The relays' clock, but a device that had just been loaded took its own for that, so a clock 60 days fast erased them all | They wait for the greeting, or 4 s without one. So do unshown messages. |
| Key packages and their leaf keys | The earlier of both clocks, and only when connected | None |
| Delayed messages | The relays' clock, once caught up | None |
| The words of an unsent disappearing message | The device's clock at both ends | None |

**Cost.** With 60,000 unshown messages in place of lasting ones, `read -n1` took 0.40 s against 0.30 s, and `read --new` 2.17 s against 1.65 s. `status`, which opens every timer, took 0.18 s against 0.06 s. Those are single runs of a test build on a busy machine.

**What is left.** An error that the device cannot know of still counts: a clock that is over 30 days fast while no relay answers, or that leaps so far between two greetings, erases unshown messages, with gaps.
Setting a clock forward ends running lifetimes early, and setting it back prolongs them. A relay that lies about the time can keep an unshown message on the device, much as it could by delivering it late.
A quotation in a reply, or an edit printed without its message, showed words and started nothing, until [N220](../bugs/n220-printed-words-did-not-start-their-lifetime.md).

**Tests.** N118's two expected failures pass. The tests that waited a second for an unread message to go now wait 30 days, or show it first. `only_a_message_that_is_printed_begins_to_disappear_or_counts_as_read` covers the command line,
and "a disappearing message's time starts when it is on the screen" the web app.
