# A device that is linked while a request is paused never gets some of that group's messages

Bug: ZD5

Found by: the independent test of the fixes that followed `598afa08`.

Open: A device that is linked while a request is paused never gets some of that group's messages.

- **Steps.** A stranger's group is paused (over 8 MiB), and has a key change and then messages in its unread part. Ana links a laptop, and later accepts.
- **Expected.** The laptop has all (R84), as it does with 598afa08.
- **Got.** It lacks all between that key change and its own seat. Nothing says so.
- **Cause.** `awaits_seat` is false for a request, so the order sends at once and notes `seat = epoch + 1`. `Orders::note` passes on only `epoch < seat`, and nothing resets that when the real seat comes later.
- **Rule.** When the sibling's seat appears, whatever lies between the assumed seat and it is outstanding again. Set-aside groups take the same path (untried).

**Fix.** None has been tried.

**Test.** `audit/bugs/device/zd5_a_link_loses_the_middle_of_a_paused_request.py`, expected to fail.
