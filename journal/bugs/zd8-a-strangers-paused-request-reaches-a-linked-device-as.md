# A stranger's paused request reaches a linked device as history, and `decline` does not erase it

Bug: ZD8

Found by: the independent test of the fixes that followed `598afa08`.

**How it showed.** A stranger's paused request reaches a linked device as history, and `decline` does not erase it.

- **Got.** Its 8 MB reach the laptop as `history only`, with no sign that it is a stranger's. They outlast the phone's `decline`, and `decline` on the laptop exits with 2. docs/cli.md, Requests, says that `decline` erases what was fetched.
- **Cause.** The command line has nothing that erases a conversation with no seat. The web app has a button for it.

**Fix.** A parcel's title now says whose request the conversation is, and from which epoch. If all that a device has of it is that request, `groups` shows it as one, and `decline` erases it. As on a sibling that has a seat, another device's decline erases nothing here. The lead that came with this is [ZD9](zd9-a-later-phone-gets-back-what-was-declined-or-blocked.md).

**Test.** `a_request_of_which_a_phone_has_only_the_history_stays_one_and_can_be_declined`, and `audit/bugs/device/zd8_a_strangers_request_cannot_be_got_rid_of.py`.
