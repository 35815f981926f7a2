# Listeners wait in silence behind a suspended command

Bug: V2

Found by: the independent test of devices at `414cbc76`.

Open: Listeners wait in silence behind a suspended command.

**How it showed.** `notify` and `read --follow` wait for ever, and say nothing, if a later command is suspended with the device.

**Not reached.** No fix has been tried.

**Test.** [`v2_listeners_say_nothing_of_a_suspended_holder.py`](../../audit/bugs/device/v2_listeners_say_nothing_of_a_suspended_holder.py), expected to fail.
