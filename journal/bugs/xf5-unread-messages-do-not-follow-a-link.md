# Unread messages do not follow a link

Bug: XF5

**How it showed.** Messages that are unread when a device is linked are not marked as new on it, and reading them there does not clear them on the old one.

Found by: a trial of the web app at `598afa08`.

**How it shows.** Three messages are unread when a second device is linked. It has them as earlier history, with no badge. Reading them there does not clear them on the first, which keeps that group unread until it is opened there.

**Cause.** Earlier history lies behind every read mark. So nothing on the new device can say that one of those messages is unread, or that it has since been seen.

**Fix.** The new device puts its read mark back to the first message that was unread on the old one, and tells that one as it reads on. See [the decision](../decisions/unread-messages-follow-a-link.md).

**Test.** `siblings::unread`, the scene `a_read_mark_goes_back_only_from_where_it_was_left` on both stores, `web/tests/earlier.spec.ts`, and `audit/bugs/device/xf5_unread_messages_do_not_follow_a_link.py`.
