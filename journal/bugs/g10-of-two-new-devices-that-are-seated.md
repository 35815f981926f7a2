# Of two new devices that are seated together, the first takes its owner's groups for requests

Bug: G10

Found by: the independent test of membership at `414cbc76`.

Open: Of two new devices that are seated together, the first takes its owner's groups for requests.

**How it showed.** If two new devices of one person are seated together, the earlier takes all her groups for strangers' requests.

**Tried.** A fix is [written but not merged](../runs/the-first-fixes-after-414cbc76.md).

**Test.** [`g10_two_new_devices.py`](../../audit/bugs/membership/g10_two_new_devices.py), expected to fail.
