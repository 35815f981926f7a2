# Rejoins after a spoilt Welcome used up their victims' rate of changes

Bug: N136

Found by: a soak of the simulator with restored phones; by whom is not recorded.

**How it showed.** In seed 205424088380992 of [the soak with restored phones](../runs/checking-that-poison-loses-nothing.md#with-restored-phones), an attacker kept adding a person's phones with spoilt Welcomes. The relay then refused
their rejoins, as that person changed the group too often, and one waited for over 10 s.

**Cause.** A rejoin is free if its device has reported another person's commit, so that a poisoner cannot use up its victims' rate. A newcomer reports no spoilt Welcome, since that is no ground for a reseat. So each of its rejoins was charged.

**Fix.** A device that another person's commit added in the last 64 epochs has one free rejoin without a report. As with reports, that is for up to four of a person's devices for each commit. It counts against nobody.

**Cost.** A hostile newcomer has that free rejoin too, which a false report would already have given it. The group's own rate still spaces those out.
A person's fifth and later devices in one spoilt Welcome are still charged, and so are their departures, at [the stated rate](../../docs/protocol.md#changing-keys-and-members).

**Tests.** `spoilt_welcomes_do_not_use_up_their_victims_rate_limit` and `an_addition_excuses_one_rejoin_each_for_four_of_a_persons_devices` both fail without the fix. The seed passes, though its trace has changed.

**Checked independently.** Both tests fail without the fix. By reading, a free rejoin gets round no suspension, and a report still takes the place of this excuse. Nothing was found.
