"""The web app removes its user's own devices, drops a reply, and searches words that she has replaced."""

from common import Phone, expect, main, web_pair, within


def own_handle_in_a_list(make):
    with web_pair(make) as (world, ana, mia, group):
        page = mia.page
        mia.context.grant_permissions(["clipboard-read", "clipboard-write"])
        world.enrol("bo")
        ana.must("add", group, "bo")
        ana.must("policy", group, "--promote", "mia")
        mia.go("devices")
        mia.tap("Link a device")
        page.wait_for_timeout(700)
        mia.tap("Copy the link instead")
        link, passcode = page.evaluate("navigator.clipboard.readText()"), page.get_by_role("dialog").locator("strong").inner_text()
        Phone(world, "laptop").must("enrol", link, lines=passcode + "\n")
        assert within(30, lambda: ana.members(group).count("mia") == 2)
        for label, handle in [("control: ", "mia"), ("", "Mia")]:
            (world.folder / "list.txt").write_text(f"{handle}\nBo\n")
            mia.go("")
            mia.go(f"group/{group}/members")
            page.locator("input[type=file]").set_input_files(str(world.folder / "list.txt"))
            page.wait_for_timeout(1000)
            if page.get_by_role("button", name="Remove 2").is_enabled():
                mia.tap("Remove 2")
                page.wait_for_timeout(900)
                mia.tap("Remove")
            page.wait_for_timeout(3000)
            members = ana.members(group)
            expect("VA15", f"{label}a list with {handle!r} removes none of mia's own devices", members.count("mia") == 2, members)


def reply(make):
    with web_pair(make) as (_, ana, mia, group):
        for label, lifetime, answer in [("control: a reply", "1h", "Yes"), ("a reply whose message disappears while it is typed", "4s", "No")]:
            question = f"Shall I lift bay {lifetime}?"
            record = ana.must("send", group, "--disappear", lifetime, question)[0]["record"]
            mia.act(question, "Reply")
            mia.box().fill(answer)
            ana.say(group, "Is anyone under the crane?")
            mia.page.wait_for_timeout(4000)
            was_told = mia.page.locator(".toast").count()
            mia.tap("Send")
            within(10, lambda: answer in ana.texts(group))
            got = ana.must("search", group, "-n", 1)[0]["reply_to"]
            expect("VA16", f"{label} goes as a reply, or its writer is told", got == record or was_told, f"reply_to {got}")


def queued_edit(make):
    with web_pair(make) as (world, _, mia, group):
        for label, old, new in [("control: a saved", "four", "nine"), ("a queued", "five", "eight")]:
            mia.go(f"group/{group}")
            mia.say(f"berth {old}")
            mia.act(f"berth {old}", "Edit")
            for node in world.nodes if old == "five" else ():
                node.kill()
            mia.say(f"berth {new}")
            mia.go(f"group/{group}/search")
            hits = {}
            for word in old, new:
                mia.page.get_by_label("Search this group").fill(word)
                mia.page.wait_for_timeout(2000)
                hits[word] = mia.page.locator(".hit small").all_inner_texts()
            expect("VA17", f"{label} edit is found by its new words alone", hits[new] and not hits[old], hits)


main(own_handle_in_a_list, reply, queued_edit)
