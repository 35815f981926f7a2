"""What the WW scripts share. It builds on audit/bugs/clients/yc_kit.py and audit/bugs/device/xd_kit.py."""

import re

from yc_kit import App, Edge, browsers, web  # noqa: F401
from kit import Phone, within

PASSPHRASE = "a long enough passphrase"


def offer(app):
    """Taps "Link a device", and gives the link and its passcode."""
    app.context.grant_permissions(["clipboard-read", "clipboard-write", "notifications"])
    app.go("devices"), app.tap("Link a device"), app.rest(0.7), app.tap("Copy the link instead"), app.sees("Copied")
    passcode = app.page.get_by_role("dialog").locator("strong").inner_text()
    return dict(link=app.page.evaluate("navigator.clipboard.readText()"), passcode=passcode)


def download(app, button):
    with app.page.expect_download(timeout=120_000) as it:
        app.tap(button)
    return open(it.value.path(), "rb").read()


def exported(app, group):
    """The lines of "Export as text"."""
    app.go(f"group/{group}/details")
    if app.sees("No such group here", 0.3):
        return None
    app.tap("Export as text"), app.rest(0.7)
    return download(app, "Export").decode().split("\n")[1:-1]


def words(lines):
    return lines and [it.split(": ", 1)[1] for it in lines]


def back_up(app, path):
    app.go("devices"), app.tap("Back up your messages")
    app.page.get_by_label("Passphrase, of").fill(PASSPHRASE), app.page.get_by_label("The same again").fill(PASSPHRASE), app.rest(0.6)
    path.write_bytes(download(app, "Save the backup")), app.rest(0.7), app.tap("Done")


def restore(app, path, waits=True):
    app.go("devices"), app.tap("Restore a backup")
    app.page.get_by_label("Backup file").set_input_files(path), app.page.get_by_label("Its passphrase").fill(PASSPHRASE)
    app.rest(0.6), app.tap("Restore")
    if waits:
        app.sees("Restored", 120)
        said = app.page.get_by_role("dialog").inner_text()
        app.rest(0.6), app.tap("Done")
        return said


def is_quiet(app, seconds=60):
    """Waits until the page says nothing of earlier messages that are on their way."""
    app.go("devices"), app.rest(2)
    return within(seconds, lambda: app.rest(0.2) or not re.search("(Sending|Fetching) earlier", app.text()))


def listed(app):
    """Each group's badge, by its id."""
    app.go("")
    return app.page.evaluate("""Object.fromEntries([...document.querySelectorAll('a.line')].map(it =>
        [it.hash.split('/')[2], parseInt([...it.querySelectorAll('.badge')].at(-1)?.innerText) || 0]))""")
