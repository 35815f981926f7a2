# Unread messages do not follow a link

Bug: XF5

Open: Messages that are unread when a device is linked are not marked as new on it, and reading them there does not clear them on the old one.

Found by: a trial of the web app at `598afa08`.

**How it shows.** Three messages are unread when a second device is linked. It has them as earlier history, with no badge. Reading them there does not clear them on the first, which keeps that group unread until it is opened there.

**Cause.** Earlier history lies behind every read mark. So nothing on the new device can say that one of those messages is unread, or that it has since been seen.

**Why it is not fixed.** No fix was built. docs/cli.md promises that earlier messages are never unread, and scripts and the audit's checker rely on that. A fix needs a second mark below the floor. That cannot move until all of a group's history has come, as parcels arrive newest first. Its [spans](../decisions/shown-is-not-read.md) would also have to leave out the disappearing messages, which stay behind, or XD1 would return.

Nothing is lost or hidden: the messages stay unread on the device that has them as new. The workers' guide, which said only that the two share what you have read, now says so.

**Test.** `audit/bugs/device/xf5_unread_messages_do_not_follow_a_link.py`, which is expected to fail.
