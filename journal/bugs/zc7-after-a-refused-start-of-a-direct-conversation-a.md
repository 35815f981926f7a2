# After a refused start of a direct conversation, a repeated `--once` key can fail with a stale reason

Bug: ZC7

Found by: the independent test of the fixes that followed `598afa08`.

- **Harm:** a message that was never sent cannot be sent under its key, and the reason given is stale.
- **Takes:** an unseated laptop runs `leave @ben` and then `send --once k @ben`, which is refused. Ben later begins that generation.
- **Got:** every repeat exits with 3, "add this device from another of yours", while the device is seated and other sends work.
- **Promise:** the decision's "a key whose message failed at the ending must be free". **Runs:** 3 of 3.
- **Cause:** the refused Create leaves a local ended group under the next id. `holds_key` asks `has_ended()` now, and that id has come to life.
- **Also:** a device whose stale `decline` took only itself out makes the same dead generation on `send`, and `groups` lists it.

**Fix.** A failed message holds no key in a direct conversation whose start this device has seen refused.

**Test.** `audit/bugs/device/zc7_a_key_fails_for_ever_after_a_refused_start.py`.
