# Words that failed in an ended conversation could only be discarded

Bug: XT3

Found by: a trial of the web app at `598afa08`.

**How it showed.** A text and a photo were queued offline, and the other person ended the conversation. Each then had only "Discard". A draft stayed on the ended row.

**Cause.** "Send again" and drafts knew only the group that they were in.

**Fix.** "Send again" starts or finds the conversation's next group, and the failure goes in the save that queues it there. It no longer answers anything, as that record is another message in the new log. A draft and its files move once there is a next group that is no request. A restarted group does the same.

**Test.** `web/tests/conversations.spec.ts`, on a fast link and at 64 kbit/s.
