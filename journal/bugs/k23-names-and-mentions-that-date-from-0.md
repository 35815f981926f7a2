# Names and mentions that dated from 0.1.0 were wrong

Bug: K23

Found by: the review of the project's own records at `414cbc76`.

"@Bram de Vries" mentioned Bram too, if 0.1.0 had sent it or it was of the greatest size. A missed rename was never learnt, which is B8.

**Cause.** Only a sender settled whom its message mentions.

**Fix.** Where it has not, the reader does, by the members that it knows as the message arrives. What 0.1.0 had already stored, and alerted for, stays as it was.

**Test.** `a_message_with_no_room_to_say_whom_it_mentions_is_settled_by_its_reader`.
