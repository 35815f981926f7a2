# Listeners waited in silence behind a suspended command

Bug: V2

Found by: the independent test of devices at `414cbc76`.

**Cause.** Only a waiting command had a time limit, and a process without the device knew nothing of the one that had it.

**Fix.** While another process is looking, the holder [writes how it stands](../../crates/client/src/native/presence.rs) twice a second. After 5 s without that, the device counts as offline, for that reason, and listeners say so.

**Cost.** A holder of an earlier release writes nothing, so it is taken for a suspended one.

**Test.** `a_process_without_the_device_knows_how_its_holder_stands_or_that_it_is_silent`.
