# A queued display name was set again after a restore, and undid a later one

Bug: N177

Found by: an independent tester of the command line.

**How it showed.** On real relays, a device was backed up with a display name queued. That was set, and then another. Once restored, the device set the first again. A name that was queued offline likewise undid one that another of the person's devices had set since.

**Cause.** A relay refuses a display name whose signer had not seen the last one. But the device read the list first, and then signed its queued name over all of that.

**Fix.** A queued display name is refused, and reported, if the list brings another that may be later. The rule is [that for a change of policy](a3-a-queued-addition-undid-a-removal.md): it goes by the clock only if the device connects within a minute and has not been restarted.
The device's own entries count only after a restart, as it may then have been restored.

**Cost.** A display name that waited is refused if it meets an unread one, even one that came first, and so is one from a clock that is slow enough to make it seem the earlier. The user must ask again. No format has changed.

**Tests.** `a_restored_device_does_not_set_its_queued_display_name_again` and `a_queued_display_name_yields_to_a_later_one_and_follows_an_earlier` fail without the fix.

**Attacked independently** on real relays. Nothing was found.
