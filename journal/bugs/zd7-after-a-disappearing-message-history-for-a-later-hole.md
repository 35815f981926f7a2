# After a disappearing message, history for a later hole can lose a reaction, or leave out an edited message

Bug: ZD7

Found by: the independent test of the fixes that followed `598afa08`.

Open: After a disappearing message, history for a later hole can lose a reaction, or leave out an edited message.

- **Steps.** The laptop has read a disappearing message, and is then out of the group. After `devices share`, and before it connects, Ben edits one of the hole's messages and reacts to another.
- **Got.** The edited message is refused (the user is told that some history did not arrive). The reaction is dropped in silence. R84, R85.
- **Cause.** `Page::wordless_from` drops words and reactions for all later records in the page of 4,096. The giver does not pass on amendments that the taker can read itself.
- **Rule.** Keep reactions regardless. A taker that finds a message outdated asks the giver for that record.

**Fix.** None has been tried.

**Test.** `audit/bugs/device/zd7_a_disappearing_message_spoils_a_filled_hole.py`, expected to fail.
