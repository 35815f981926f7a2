# `share_with` added another person to every group

Bug: XD8

Found by: the independent test of a person's devices at `598afa08`.

**How it showed.** In Python, `share_with` took the id of somebody else's device. That person was added to every group, and read what came next.

**Cause.** Only the command line checked whose device it was.

**Fix.** `Device::share_with` refuses a device that is not in its own account's list, and an order that 0.2.0 stored for such a device is dropped. A sibling may have enrolled a moment ago, so the native client first looks its own person up, and waits for the list if that has the device. `give_history` does the same.

**Test.** `a_device_shares_its_groups_with_no_device_but_another_of_its_persons`, and the case for XD8 in [the bindings' tests](../../crates/ffi/tests/test_bindings.py).
