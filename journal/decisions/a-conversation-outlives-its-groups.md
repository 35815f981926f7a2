# A conversation outlives its groups

**The problem.** A direct conversation has a group for each generation, and a restart continues a frozen group in a new one. Settings, keys, readers and drafts all went by group. Each had to be carried over by hand, in two drivers, on an event that was not always raised. So the other person could end a lifetime (XD6), scripts doubled and skipped (XD5), and `delete` picked the wrong message (RP1).

**The rule.** `ConversationId` is the pair, or the first group of a chain of restarts. What the user has chosen goes by that, and whatever names a record goes by group.

| Thing | How it holds | Instead of |
|---|---|---|
| A mute or a lifetime | It is stored under the conversation. The recorder tells a driver of each restart, so that a process which only reads needs no device. | Copying on a better event. The two copies had already come to differ. |
| A mute on her other devices | A note still names groups, and the latest choice in any group of a conversation wins. It is repeated for each new group. | Naming the conversation. A new phone may not know a restarted group's first id, and `598afa08` knows none. |
| A key | It is noted under the group of its message, and looked up in each. That is one indexed read for each group. | Moving the notes. A message's id means nothing without its group, and this needs no migration. |
| A reader | `read` and `chat` merge the groups' pages by position. | Ending with an error, after which every script would need a loop. |
| A draft | The page moves it when the next group appears. | Keying it by conversation, which the worker, its log and the vault would all have had to learn and migrate. |
| A new message's lifetime | `GroupPreferences::decide`, called where a driver queues any text. | `GroupAction::plan`, which most messages do not pass. |

**What attacking the design found.**

- A key whose message *failed* at the ending must be free, or the repeat that used to deliver it would report that failure for ever.
- A piped `send --once` can be half done at the ending. So the next group is started by the first line that is no repeat, and not by the command.
- All generations' ids begin alike, so a short id is as ambiguous as `@PERSON`.
- Refusing only a number at which both groups *have* a message is not enough for `delete`: the old one may have disappeared. It refuses any number that the old log reached. `react`, `save` and `--reply-to` do less harm, and keep the narrower test.
- A failed reply that is sent again in the next group would answer another message.
- The other person in a frozen direct conversation can make an ordinary group whose id continues it. That is never part of the pair's conversation.

**What it costs.** After a long first generation or a restart, `edit` and `delete` need an id until the new log is the longer. `read` with `--all` or `-n`, and `search`, still show one group, and `read` warns of unread messages in the others. Two generations' messages are listed in the order in which they arrived, which for a long backlog need not be the order in which they were written.

**Old stores.** The latest group that has a setting gives it to the conversation. The command line can tell "never set" from "off", so a lifetime that an ending had turned off comes back. The browser cannot, and keeps what it last showed.
