# The web app took a relay of another version for a final rejection

Bug: N550

Found by: reading the web app, while ranges of versions were added to the handshake.

**How it showed.** The app said that the device could no longer connect, hid the composer, and showed queued messages as not confirmed, though they went out after an update.
During enrolment it told the user to ask for a new invitation.

**Cause.** As in [N213](n213-a-queued-message-was-called-unknown-in-an-upgrade.md), every rejection was taken for a final one. That fix reached only the command line.

**Fix.** `Device::version_mismatch` tells the two apart. The app says which side must be updated, keeps the invitation, and goes on queuing.

**Tests.** `an app that is too old for the relays says so, and loses nothing`, in the browser.
