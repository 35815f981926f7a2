# A request's unread messages often did not follow a link

Bug: WW3

Found by: the independent test of the clients after `598afa08`.

**How it showed.** A linked laptop had a request's messages, and in about half of all links counted none as unread.

**Cause.** Its first parcel raced the laptop's seat there, and a group with no seat was not surveyed.

**Fix.** That of [ZG3](zg3-unread-messages-of-an-ended-conversation-do-not-follow.md).

**Test.** `audit/bugs/device/ww3_a_requests_unread_messages_do_not_follow_a_link.py`.
