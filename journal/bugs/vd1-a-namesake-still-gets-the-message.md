# A namesake got a message that was meant for a renamed group

Bug: VD1

Found by: the independent test of the clients at `5af2dfa2`.

**How it showed.** Her group was renamed "Night crew", and her phone was restored from before that. `send "Night crew"` posted in a stranger's request of that name, or in an accepted namesake.

**Cause.** [DC3's fix](dc3-a-namesake-gets-the-message.md) looked only at the former name, and not at all if an accepted group fitted.

**Fix.** No name picks a group while one of her own has a name that the device has yet to learn. A request or a former group that is in that state holds up only the name that it used to have.
The device cannot open the commit that renamed the group, so it holds the same bytes whatever the new name is. To refuse the right name it must refuse them all.

**A first fix** refused only namesakes that she had not accepted. We argued that the rest could not be helped, and an independent check rejected that.

**Cost.** After such a restore, commands need ids until a member of that group connects and repeats its name. A hostile member can bring that about, with a commit that she cannot open. Leaving that group ends it.

**Tests.** `a_name_that_is_known_to_be_replaced_picks_no_group`, and at 80 ms [`vd1_a_namesake_still_gets_the_message.py`](../../audit/bugs/carrying/vd1_a_namesake_still_gets_the_message.py).
