# After a link or a restore, the list of groups hid that history had come

Bug: XF6

Found by: the independent test of the web app at `598afa08`. What follows is of that commit.

Screen: the list of groups, on the new phone.
Steps: link or restore, and look at the list.
Expected: each group's last message and its time.
Got: every row without a newer message reads "You were added. This device reads on from here", or "This conversation starts here on this device", with the time of the link. The order by last message is lost, and it reads as if no history had come.

**Cause.** Earlier history comes before the device's own first entry, and the list showed the last item.

**Fix.** `History::latest_earlier` gives the last earlier message while only changes of members have followed it, and the list shows and sorts by that. It is kept in the summaries, so the list reads no segment. History that an earlier release took in has no such summary, and is listed as before.

**Test.** "a restored list reads as the old one did, and exports in local time", in `web/tests/earlier.spec.ts`, on a fast link and a slow one.
