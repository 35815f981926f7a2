# The leader gave a removal's turns to devices that could not or would not commit it

Bug: N5

Found by: a soak of the simulator with hostile members; by whom is not recorded.

## How it showed

Soaks with hostile members left honest removals, additions and rejoins waiting for longer than their bounds.

## The cause

There were four mistakes in choosing who commits a removal.

1. A search for a committer took a fixed number of links, which could all be dead ones.
2. Turns were counted by device, so a member that had missed one went behind each of another person's 60 devices.
3. Only an epoch's first turn could carry more than removals. One person whose devices left one at a time, and who wasted each first turn, kept an honest addition waiting for as long as that went on.
4. Devices without keys were asked to commit. Each gave the turn back, was penalised, and lost its place among the rejoins.

## The fix

1. The search takes devices, each with all its links.
2. Turns are counted by person first.
3. One turn in an epoch may still carry more, but it never goes to a person who has lately wasted one. So proposals can still cost a removal only one turn.
4. A device that waits to rejoin is not a volunteer.

## What it costs

Nothing that we measured.

## The test

These fail without the fixes, in the same order:

1. `a_member_whose_dead_links_are_named_first_is_invited_on_its_live_one`
2. `a_member_that_missed_a_turn_does_not_wait_behind_every_device_of_another_person`
3. `a_member_that_wastes_turns_does_not_keep_others_changes_out_of_a_removals_commit`
4. `a_device_that_waits_to_rejoin_is_not_asked_to_commit_a_removal`
