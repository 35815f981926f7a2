# After a disappearing message, history for a later hole can lose a reaction, or leave out an edited message

Bug: ZD7

Found by: the independent test of the fixes that followed `598afa08`.

**How it showed.** After a disappearing message, history for a later hole can lose a reaction, or leave out an edited message.

- **Steps.** The laptop has read a disappearing message, and is then out of the group. After `devices share`, and before it connects, Ben edits one of the hole's messages and reacts to another.
- **Got.** The edited message is refused (the user is told that some history did not arrive). The reaction is dropped in silence. R84, R85.
- **Cause.** `Page::wordless_from` drops words and reactions for all later records in the page of 4,096. The giver does not pass on amendments that the taker can read itself.
- **Rule.** Keep reactions regardless. A taker that finds a message outdated asks the giver for that record.

**Fix.** A page of the ledger has a bit for each record that has disappeared, where it had only the first such record. So it keeps the words of other messages' edits, and it keeps every reaction. That costs a page at most 512 bytes, and a write of the page in each transaction that stores a disappearing message.
The taker does not ask the giver again, as it now has the words itself. After the user has erased a group, its pages so far still keep no words, and such a message is counted as left out.

**Test.** The scene `a_disappearing_message_costs_no_other_its_amendments`, on both stores, and `audit/bugs/device/zd7_a_disappearing_message_spoils_a_filled_hole.py`.
