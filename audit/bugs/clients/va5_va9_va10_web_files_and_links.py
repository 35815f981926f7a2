"""The web app's warning of a location, its links, and a file that has gone since it was attached."""

from common import expect, main, web_pair, within

BOX = b"\0\0\0\x18ftyp%s\0\0\0\0mif1heic+51.9496+004.1453/"


def location(make):
    with web_pair(make) as (world, ana, mia, group):
        # The browser itself opens each file, and decides its type.
        tools = mia.context.new_cdp_session(mia.page)
        for label, name, brand in [
            ("control: ", "IMG_0001.heic", b"heic"),
            ("control: ", "IMG_0002.mov", b"qt  "),
            ("", "IMG_0003.HEIC", b"heic"),
            ("", "IMG_0004.MOV", b"qt  "),
            ("", "IMG_0005", b"heic"),
        ]:
            (world.folder / name).write_bytes(BOX % brand)
            field = tools.send("Runtime.evaluate", dict(expression="document.querySelector('input[type=file]')"))
            tools.send("DOM.setFileInputFiles", dict(files=[str(world.folder / name)], objectId=field["result"]["objectId"]))
            shown = " ".join(mia.page.locator(".tray .file").inner_text().split())
            mia.say(name)
            within(20, lambda: name in ana.texts(group))
            record = ana.must("search", group, name)[-1]["record"]
            ana.must("save", group, record, world.folder / f"got-{name}")
            is_placed = b"+51.9496" in (world.folder / f"got-{name}").read_bytes()
            expect("VA5", f"{label}{name} goes with a warning, or without its location", "May say where" in shown or not is_placed, shown)


def links(make):
    with web_pair(make) as (_, ana, mia, group):
        for label, address in [
            ("control: ", "https://ja.wikipedia.org/wiki/JR東日本"),
            ("", "https://ja.wikipedia.org/wiki/JRおでかけネット"),
            ("", "https://ko.wikipedia.org/wiki/제2차_세계_대전"),
            ("", "https://port.example/rota/2027년_1월.pdf"),
        ]:
            ana.say(group, address)
            got = mia.saved().filter(has_text=address).get_by_role("link").get_attribute("href")
            expect("VA9", f"{label}a message that is only {address} links to that", got == address, got)


def file_has_gone(make):
    with web_pair(make) as (world, ana, mia, group):
        for label, name, reloads in [("control: after a reload, ", "one.csv", True), ("", "two.csv", False)]:
            (world.folder / name).write_text("a,b\n")
            mia.attach(world.folder / name)
            mia.page.wait_for_timeout(2000)
            (world.folder / name).unlink()
            if reloads:
                mia.page.reload()
                mia.page.locator(".tray .file").wait_for()
            mia.say(name)
            came = within(3, lambda: name in ana.texts(group))
            toasts = mia.page.locator(".toast").all_inner_texts()
            came = came or within(7, lambda: name in ana.texts(group))
            expect("VA10", f"{label}an attached file is sent although its original has gone", came, toasts)


main(location, links, file_has_gone)
