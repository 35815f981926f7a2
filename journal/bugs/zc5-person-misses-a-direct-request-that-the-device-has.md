# `@PERSON` misses a direct request that the device has yet to join, so `decline` leaves it open

Bug: ZC5

Found by: the independent test of the fixes that followed `598afa08`.

- **Harm:** `decline @sam` exits with 0 and his conversation stays open. `accept @sam` exits with 3 and yet accepts him.
- **Takes:** a stranger over his quota who leaves and writes again. With 8 other requests of his, `decline @sam` says "you have no direct conversation" (1 run).
- **Promise:** D57, R63, R64. **Cause:** an unjoined request has `direct.with` null, so `direct_with` picks the ended, paused generation. `groups` lists two as open.
- **Rule:** take an offered direct group's peer from its adder, and prefer the latest generation. **Runs:** 3 of 3.

**Fix.** A direct request that has not been joined is with its adder, if its id is that pair's. `@PERSON`, titles and `direct.with` go by that.

**Test.** `audit/bugs/device/zc5_a_persons_name_misses_his_unjoined_request.py`.
