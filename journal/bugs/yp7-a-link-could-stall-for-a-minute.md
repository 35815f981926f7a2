# `devices link` could stall for a minute

Bug: YP7

Found by: a test that failed now and then.

**How it showed.** The link of a third device exited with 4, and the device was in her groups but not in her own channel. That was so in 2 of 40 runs of one script, and in runs of the build before these fixes too.

**Cause.** The giver can try to add the new device to the channel as soon as it is listed, which may be before it has key packages. After that failure it rested for a minute.

**Fix.** The rest begins at a second, and doubles.

**Test.** `a_sibling_is_soon_added_to_the_channel_again_if_it_had_no_key_packages`.
