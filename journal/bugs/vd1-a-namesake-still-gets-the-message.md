# A namesake got a message that was meant for a renamed group

Bug: VD1

Found by: the independent test of the clients at `5af2dfa2`.

Open: If your device has missed a group's renaming, as after a restore, and another group that you have accepted has the new name too, that name picks the other until a member tells yours.

**How it showed.** Her group was renamed "Night crew", and her phone was restored from before that. `send "Night crew"` posted in a stranger's request of that name, or in an accepted namesake.

**Cause.** [DC3's fix](dc3-a-namesake-gets-the-message.md) looked only at the former name, and not at all if an accepted group fitted.

**Fix.** A name picks no group if a group with an unknown name used to have it. Nor does it pick a request while any of her own groups has an unknown name.

**Not reached.** The device cannot open the commit that renamed the group, so it holds the same bytes whatever the new name is. To refuse this name it must refuse every name.
One member could then stop all of her commands by name, in every group, by renaming in a commit that she cannot open and going silent. An independent check found that no proof, as ids would still work, and only commands that disclose something need be refused.

**Tests.** `a_name_that_is_known_to_be_replaced_picks_no_group`. The last statement of [`vd1_a_namesake_still_gets_the_message.py`](../../audit/bugs/carrying/vd1_a_namesake_still_gets_the_message.py) is expected to fail.
