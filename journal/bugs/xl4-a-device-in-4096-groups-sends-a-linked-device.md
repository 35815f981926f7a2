# A device in 4,096 groups sends a linked device no history

Bug: XL4

Found by: the independent test of limits at `598afa08`. What follows is of that commit.

**How it showed.** A device in 4,096 groups sends a linked device no history.

`xl4_a_link_at_the_limit_of_groups_sends_no_history.py`. **Broken promise. Plain use.**

- **Steps.** Ada has made 4,096 groups, which is allowed. She runs `devices link`, and a tablet enrols.
- **Expected.** The tablet gets the earlier messages, or she is told of the limit.
- **Got.** The tablet gets its seats and no earlier message. `link` exits with 4 and says that the work is safe and queued. `status` goes on saying that earlier messages are on their way.
- **Runs.** 3 of 3. With 4,095 groups it worked.
- **Promise.** Q179.
- **Cause (read).** The hidden group "Your devices" counts as one that she has made, and is refused (`sequencer/src/sequencer/commits.rs:233`). `chat/src/siblings/channel.rs:74` tries again each minute and tells nobody.
- **Rule.** What the product makes for itself does not use a person's allowance, and a final refusal of it is shown.

**Fix.** A leader lets a person make one own channel for each device that she may have, beyond her allowance. If one is refused all the same, that is shown as a refusal of the history.

**Test.** `a_person_founds_only_so_many_groups_whatever_their_devices`, and `audit/bugs/signal/xl4_a_link_at_the_limit_of_groups_sends_no_history.py`.
