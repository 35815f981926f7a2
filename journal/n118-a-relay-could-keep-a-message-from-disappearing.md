# A relay could keep a message from disappearing

Bug: N118

Open: A lying relay can have a disappearing message last up to a day longer, or go before it is seen, with no gap or alarm. Putting right a clock that was over a day slow also makes such messages go early.

**How it showed.** A relay dated a record ten years ahead. The message in it was to last 30 seconds, and stayed on its sender's and its reader's devices for those ten years.

**Cause.** A message disappears at its record's time plus its lifetime, and that time is only the relay's word.

**Fix.** A timeline dates no entry more than a day ahead of the device's wall clock. The margin keeps a clock that is in the wrong time zone, and is then put right, from erasing messages early.

**Cost.** A relay can still add a day. A device whose clock is more than a day slow shows earlier dates than the log's, and if that clock is put right, its disappearing messages go early.
A relay can also date a message so early that it disappears unseen, which it could equally achieve by holding it back.

**Test.** `a_relay_that_dates_a_message_in_the_future_cannot_keep_it_from_disappearing`.

**Attacked independently.** By reading, only a disappearing message depends on an entry's date, so a slow clock loses and hides no other. The cap only lowers a date, so backdating gains nothing.
The native client and the browser both give the cap a clock that counts sleep. The cost above is real: putting right a clock that was over a day slow takes the excess from those messages' lifetimes, even if they are unread.

**What is left.** Promises D49 and D63 allow neither the extra day nor a message that goes unseen with no alarm. A time that the sender signs would stop a relay from misdating a message, though not from holding it back, and would make a queued message's lifetime run from before it is sent. That has not been tried.
The expected failures are `a_relay_cannot_add_hours_to_a_disappearing_message` and `a_relay_cannot_have_a_disappearing_message_go_unseen_without_a_trace`.
