# Changes that overtook a delayed message were kept wrongly

Bug: N96

Found by: not recorded.

**How it showed.** A reader whose copy of a message was [delayed](x3-a-poisoned-epoch-cannot-be-read.md) ended up reading it otherwise than the other members, in three ways.

- It showed an earlier edit and reaction in place of the latest, if those were delayed too, but for less long than the message.
- It showed 64 reactions where there were 68.
- It showed no reaction from someone whose reaction had an unknown field, or was followed by one that members ignore.

**Cause.** A held message keeps the changes that overtake it. It kept the last to be shown and not the last in the log, and had limits of its own on the number and the size of reactions.

**Fix.** It goes by records, takes just the reactions that a conversation takes, and has room for one from every member of the largest group.

**Cost.** A held message is saved whole, and grows by about 100 bytes for each person who reacts. That counts towards the group's 64 MiB of held messages.

**Tests.** `a_delayed_change_to_a_message_that_is_delayed_for_longer_undoes_no_later_one`,
`a_reaction_to_a_delayed_message_counts_as_it_does_for_others`,
`a_delayed_message_has_the_reactions_of_a_crowd`.

**Checked independently.** With the order of records taken out, the first test fails, and so does a random one. That found one more change that was not kept: [the device's own](n119-a-devices-own-change-to-a-delayed-message.md).
Reactions count towards the room of the message's sender. By reading, hundreds of members who also fill all 128 MiB could so make an honest sender the one who has most. That was not tried.
