# A stranger's paused request reaches a linked device as history, and `decline` does not erase it

Bug: ZD8

Found by: the independent test of the fixes that followed `598afa08`.

Open: A stranger's paused request reaches a linked device as history, and `decline` does not erase it.

- **Got.** Its 8 MB reach the laptop as `history only`, with no sign that it is a stranger's. They outlast the phone's `decline`, and `decline` on the laptop exits with 2. docs/cli.md, Requests, says that `decline` erases what was fetched.
- **Cause.** The command line has nothing that erases a conversation with no seat. The web app has a button for it.

**Fix.** None has been tried.

**Test.** `audit/bugs/device/zd8_a_strangers_request_cannot_be_got_rid_of.py`, expected to fail.

**A lead beside it.** A bar on imports takes the device's own record of the decline. So, by reading, a phone that is linked after a decline gets the declined messages back from an older backup. A test at `598afa08` covered that and the same after a block. None does now.
