# A later `unmute` can lose if the other device's clock is minutes fast

Bug: ZC1

Found by: the independent test of the fixes that followed `598afa08`.

- **Harm:** she is told "Not muted", and both devices end muted. **Takes:** two online devices, skew under the 5-minute warning, a group's id.
- **Steps:** the phone (+120 s) mutes; 5 s later the laptop runs `unmute ID`; both connect.
- **Promise:** docs/cli.md, "Your last `mute` or `unmute` holds on all of them".
- **Cause:** `date_mute` uses the device's own clock, and a command given an id does not first read the siblings' channel. By name it held (1 run).
- **Rule:** date by the log's time, and read the channel first when online. **Runs:** 6 of 6 on that build, and 4 of 5 on that build: it is a race with the reading of the channel.

**Fix.** If the user has another device, `mute` and `unmute` give a relay two seconds to answer, and read her devices' channel first. So they are dated by the relays' clock, and after the last that she gave. With no signal, the device's own clock still decides.

**Test.** `audit/bugs/device/zc1_a_later_unmute_loses_to_a_fast_clock.py`.
