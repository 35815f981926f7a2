# Edits, reactions and deletions are messages, and a conversation is a fold over them

Each needs what a message has: encryption, one order for all, an outbox, and a member's right to post. So each is a
kind of `Payload`, the relay and the device's core know nothing of them, and `Conversation` applies them in the log's
order. Every member has that one order, so there are no clocks to compare and no conflicts to settle. These choices
were made by argument, not measured against each other.

- **A message is named by its record number,** which every member has and a person can type. A random id chosen by the
  sender could be reused by another. The cost: a message cannot be edited until it is saved, and a hostile relay that
  orders two senders differently for one reader can make a reply or reaction there point at the wrong message. An edit
  or deletion counts only from the message's own sender. A hash of the target in each reference would close this.
- **Erasing rewrites entries in place.** Hiding a deleted message would leave its words on the disk, and removing the
  entry would move positions that readers hold. The fold yields replacements, and the tests check that the rewritten
  timeline reads the same and holds none of the words. A browser [stores the fold itself](../bugs/h16-a-long-history-stops-the-web-app.md).
- **The topic is the name's second line.** We first planned it as a payload, but a newcomer cannot read earlier messages,
  and would never have learned it. The name already travels inside the Welcome, and already obeys the admins. The two
  share 256 bytes.
- **Disappearing is set on each message,** for the same reason: a group-wide timer would have to reach newcomers. It
  belongs in the policy, where the relay would see it; that is not done.
- **A mention is just `@name` in the text.** A separate list could disagree with the words.

One mistake: commits add and remove devices, and the first timeline said "ada left"
when she had only revoked a tablet. An entry now records who stays.
