"""If `chat` turns a `/remove` down itself, it still sends the line that was typed before it said so."""

import signal
import time

from common import Chat, expect, main, pair, within


def typed_ahead(make):
    world, ana, ben, group = pair(make)
    cy, dee = world.enrol("cy", "dee")
    ana.must("add", group, "cy", "dee")
    for label, command, target in [("control: ", "/remove cy", cy), ("with a second name misspelt, ", "/remove dee bne", dee)]:
        chat, secret = Chat(ana, group), f"not for {target.name}"
        # The signal goes for a few seconds.
        for node in world.nodes:
            node.process.send_signal(signal.SIGSTOP)
        chat.type(command + "\r")
        time.sleep(1)
        chat.type(secret + "\r")
        was_told = b"nothing was done" in chat.screen
        world.relays.mend()
        within(30, lambda: secret in ben.texts(group))
        has_read = secret in target.texts(group)
        detail = f"told before Enter: {was_told}; told afterwards: {b'nothing was done' in chat.screen}; read: {has_read}"
        expect("VA14", f"{label}a line typed after `{command}` does not reach {target.name} unless its writer was told", was_told or not has_read, detail)
        chat.process.kill()


def pasted(make):
    world, ana, ben, group = pair(make)
    people = world.enrol("Ada de Wit", "Bram de Vries")
    ana.must("add", group, *(it.name for it in people))
    for label, form, target in zip(["control: in quotation marks", "without them"], ['"{}"', "{}"], people):
        chat, secret = Chat(ana, group), f"not for {target.name}"
        chat.paste(f"/remove {form.format(target.name)}\r{secret}\r")
        within(10, lambda: secret in ben.texts(group))
        expect("VA14", f"{label}, a line pasted behind the removal does not reach {target.name}", secret not in target.texts(group))
        chat.process.kill()


main(typed_ahead, pasted)
