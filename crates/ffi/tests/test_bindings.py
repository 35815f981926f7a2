"""The generated Python and Kotlin, against real relays. `make test-bindings` runs this."""

import asyncio
import functools
import json
import os
import subprocess
import unittest

from hawser import Client, GroupStatus, HawserError, Secret
from relays import Relays, follow, heard, make_group

TIMEOUT_S = 180


def scene(test):
    """Gives a test relays of its own, and fails it if it hangs."""

    @functools.wraps(test)
    def run(self):
        with Relays() as relays:
            asyncio.run(asyncio.wait_for(test(self, relays), TIMEOUT_S))

    return run


async def first(client, group, is_wanted):
    return await anext(kind async for kind in follow(client, group) if is_wanted(kind))


def texts(messages):
    return [message.text for message in messages]


async def until(is_so):
    while not await is_so():
        await asyncio.sleep(0.05)


class Bindings(unittest.TestCase):
    @scene
    async def test_a_new_device_gets_the_history_by_a_link_or_a_backup(self, relays):
        ada, bram = await relays.enrol("ada", "r0"), await relays.enrol("bram", "r1")
        group = await make_group(ada, "bram")
        await bram.catch_up()
        await bram.send(group, "Gate code", lifetime_s=3600)
        await bram.send(group, "Berth 4")
        await ada.mark_read(group, (await heard(ada, group, 2))[-1].position)
        backup = await ada.back_up("tide tables for may")
        secret = Secret.KEY_FILE(relays.key_file)
        tablet = await Client.enrol(relays.home("tablet"), secret, await ada.link())

        async def has_history():
            return texts(await tablet.history(group)) == ["Berth 4"]

        await until(has_history)
        self.assertEqual((await tablet.unread(group), len(await tablet.groups())), (0, 1))
        await bram.send(group, "Later")
        (later,) = await heard(tablet, group, 1)
        self.assertEqual(later.text, "Later")

        async def is_unread():
            return await ada.unread(group) == 1

        await until(is_unread)
        await tablet.mark_read(group, later.position)
        await tablet.set_muted(group, True)

        async def is_shared():
            return await ada.is_muted(group) and await ada.unread(group) == 0

        await until(is_shared)

        new = await Client.enrol(relays.home("new"), secret, relays.run("invite", "ada", "--another-device"))
        await first(new, group, lambda _: True)
        with self.assertRaises(HawserError.WrongSecret):
            await new.restore(backup, "tide tables for june")
        with self.assertRaises(HawserError.Invalid):
            await new.restore(backup[:-1], "tide tables for may")
        self.assertEqual((await new.restore(backup, "tide tables for may")).added, 1)
        self.assertTrue((await new.transcript(group)).endswith(" bram: Berth 4\n"))

    @scene
    async def test_a_bot_edits_reacts_deletes_sets_rules_and_blocks(self, relays):
        ada, bram = await relays.enrol("ada", "r0"), await relays.enrol("bram", "r1")
        group = await make_group(ada, "bram")
        hers = (await ada.outcome(await ada.send(group, "Shift at six"))).record
        his = (await bram.outcome(await bram.send(group, "Spam"))).record
        await first(ada, group, lambda kind: kind.is_posted() and kind.message.record == his)
        for mistake in [
            lambda: bram.edit(group, hers, "Shift at ten"),
            lambda: bram.delete(group, hers),
            lambda: bram.react(group, 99, "👍"),
            lambda: bram.react(group, hers, "x" * 65),
            lambda: ada.set_admins(group, demote=["ada"]),
            lambda: ada.set_admins(group, promote=["cho"]),
            lambda: ada.rename(group, name=""),
        ]:
            with self.assertRaises(HawserError.Invalid):
                await mistake()

        await bram.outcome(await bram.react(group, hers, "👍"))
        await ada.edit(group, hers, "Shift at seven")
        await ada.outcome(await ada.delete(group, his))
        await ada.outcome(await ada.set_admins(group, promote=["bram"]))
        await ada.outcome(await ada.set_rules(group, only_admins_post=True))
        await ada.outcome(await ada.rename(group, topic="Rosters"))
        await first(bram, group, lambda kind: kind.is_renamed())
        deleted, edited = await bram.history(group)
        self.assertEqual((deleted.deleted, edited.text, edited.reactions), (True, "Shift at seven", {"bram": "👍"}))
        (seen,) = await bram.groups()
        self.assertEqual((seen.topic, seen.rules.only_admins_post, seen.rules.admins), ("Rosters", True, ["ada", "bram"]))

        await bram.block("ADA")
        self.assertEqual(await bram.blocked(), ["ada"])
        with self.assertRaises(HawserError):
            await ada.outcome(await ada.send(await ada.open_direct("bram"), "Hello"))
        await bram.unblock("ada")
        self.assertEqual(await bram.blocked(), [])

    @scene
    async def test_calls_that_run_together_are_queued_in_the_order_that_they_began(self, relays):
        """Bug YC4."""
        ada, bram = await relays.enrol("ada", "r0"), await relays.enrol("bram", "r1")
        group = await make_group(ada, "bram")
        record = (await ada.outcome(await ada.send(group, "Gate 1"))).record
        tickets = await asyncio.gather(ada.edit(group, record, "Gate 2"), ada.send(group, "Corrected"))
        self.assertLess(tickets[0].operation[0], tickets[1].operation[0])
        for ticket in await asyncio.gather(ada.delete(group, record), ada.rename(group, topic="Over"), ada.leave(group)):
            await ada.outcome(ticket)
        await bram.catch_up()
        await first(bram, group, lambda kind: kind.is_renamed())

        async def is_deleted():
            return (await bram.message(group, record)).deleted

        await until(is_deleted)

    @scene
    async def test_nothing_is_shared_with_another_persons_device(self, relays):
        """Bug XD8."""
        ada, _ = await relays.enrol("ada", "r0"), await relays.enrol("bram", "r1")
        (his,) = [it.device for it in await ada.members(await make_group(ada, "bram")) if it.person == "bram"]
        with self.assertRaises(HawserError.Invalid):
            await ada.share_with(his)

    @scene
    async def test_two_who_start_at_once_have_one_direct_conversation(self, relays):
        ada, bram = await relays.enrol("ada", "r0"), await relays.enrol("bram", "r1")
        ours, theirs = await asyncio.gather(ada.open_direct("bram"), bram.open_direct("ada"))
        self.assertEqual(ours, theirs)
        await asyncio.gather(ada.send(ours, "hello"), bram.send(ours, "ahoy"))
        for client, name in [(ada, "bram"), (bram, "ada")]:
            await first(client, ours, lambda kind: kind.is_posted() and not kind.message.own)
            self.assertEqual([(it.name, it.is_direct) for it in await client.groups()], [(name, True)])
        with self.assertRaises(HawserError):
            await ada.add(ours, ["cho"])

    @scene
    async def test_members_talk_and_a_removed_one_reads_no_more(self, relays):
        ada, bram, cho = [await relays.enrol(name, f"r{n}") for n, name in enumerate(["ada", "bram", "cho"])]
        group = await make_group(ada, "bram", "cho")
        words = "Berth 4 \0 ⚓ 🚢 e\u0301\r\n"
        sent = await ada.outcome(await ada.send(group, words))
        (message,) = await heard(bram, group, 1)
        self.assertEqual((message.text, message.record, message.sender), (words, sent.record, await ada.me()))
        (mine,), (theirs,) = await ada.groups(), await bram.groups()
        self.assertEqual((theirs.name, theirs.devices, theirs.requested_by.person), ("Quay", 3, "ada"))
        self.assertRegex(mine.verification_code, r"^(\d{5} ?){8}$")
        self.assertEqual(mine.verification_code, theirs.verification_code)
        await bram.accept(group)
        self.assertIsNone((await bram.groups())[0].requested_by)
        self.assertFalse((await ada.outcome(await ada.add(group, ["bram"]))).changed)

        members = {member.person: member for member in await ada.members(group)}
        await ada.remove(group, [members["cho"]])
        await ada.send(group, "not for Cho", reply_to=sent.record)
        self.assertEqual((await heard(bram, group, 2))[1].reply_to, sent.record)
        await first(cho, group, lambda kind: kind.is_removed())
        await first(bram, group, lambda kind: kind.is_committed() and [(it.by.person, it.people) for it in kind.removed_by] == [("ada", ["cho"])])
        self.assertEqual(texts(await cho.history(group)), [words])
        self.assertEqual((await cho.groups())[0].status, GroupStatus.REMOVED)
        with self.assertRaises(HawserError.NotAMember):
            await cho.send(group, "hello?")
        await bram.outcome(await bram.leave(group))
        await first(ada, group, lambda kind: kind.is_committed() and kind.removed == [members["bram"]])

    @scene
    async def test_a_person_with_no_device_is_listed_and_can_be_removed(self, relays):
        """Bug Y9."""
        ada = await relays.enrol("ada")
        relays.run("invite", "dan")
        group = await make_group(ada, "dan")
        me, dan = await ada.members(group)
        self.assertEqual((dan.person, dan.device), ("dan", ""))
        await first(ada, group, lambda kind: kind.is_committed() and kind.reserved == ["dan"])
        self.assertTrue((await ada.outcome(await ada.remove(group, [dan]))).changed)
        await first(ada, group, lambda kind: kind.is_committed() and kind.struck == ["dan"])
        self.assertEqual(await ada.members(group), [me])

    @scene
    async def test_history_and_files_agree_with_the_command_line(self, relays):
        ada, bram = await relays.enrol("ada"), await relays.enrol("bram")
        group = await make_group(ada, "bram")
        await bram.catch_up()
        await bram.accept(group)
        lines = [f"line {n}" for n in range(1200)]
        await asyncio.gather(*(ada.send(group, line) for line in lines))
        messages = await heard(bram, group, len(lines))
        self.assertEqual(texts(messages), lines)
        paged = await bram.history(group)
        while page := await bram.history(group, limit=500, before=paged[-1].position):
            paged += page
        self.assertEqual(paged, messages[::-1])
        self.assertEqual(texts(await bram.history(group, words="LINE 1199")), ["line 1199"])
        await bram.mark_read(group, messages[-3].position)
        self.assertEqual(await bram.unread(group), 2)

        edited, deleted = (message.record for message in messages[:2])
        relays.run_as("ada", "edit", group, str(edited), "better")
        relays.run_as("ada", "react", group, str(edited), "👍")
        relays.run_as("ada", "delete", group, str(deleted))
        await first(bram, group, lambda kind: kind.is_amended() and kind.record == deleted)
        now = await bram.message(group, edited)
        self.assertEqual((now.text, now.edited, now.reactions), ("better", True, {"ada": "👍"}))
        gone = (await heard(bram, group, 2))[1]
        self.assertEqual((gone.text, gone.deleted), (None, True))

        rude = (await bram.outcome(await bram.send(group, "rude"))).record
        await heard(ada, group, 1)
        relays.run_as("ada", "delete", group, str(rude))
        await first(bram, group, lambda kind: kind.is_amended() and kind.record == rude)
        self.assertTrue((await bram.message(group, rude)).deleted)

        content = os.urandom(3 << 19)
        sent = await ada.outcome(await ada.send_file(group, "../plan.pdf", content, caption="the plan"))
        message = (await heard(bram, group, len(lines) + 1))[-1]
        described = (message.text, message.attachment.name, message.attachment.media_type)
        self.assertEqual(described, ("the plan", "plan.pdf", "application/pdf"))
        self.assertEqual(await bram.fetch_file(message.position), content)
        relays.run_as("ada", "save", group, str(sent.record))
        self.assertEqual((relays.folder / "plan.pdf").read_bytes(), content)
        with self.assertRaises(HawserError.NoFile):
            await bram.fetch_file(messages[5].position)

    @scene
    async def test_no_event_has_the_words_of_a_message_that_has_disappeared(self, relays):
        ada, bram = await relays.enrol("ada"), await relays.enrol("bram")
        group = await make_group(ada, "bram")
        await ada.send(group, "fleeting", lifetime_s=1)
        await ada.send(group, "lasting")
        fleeting, _ = await heard(bram, group, 2)
        await bram.mark_read(group, fleeting.position)
        while await bram.message(group, fleeting.record):
            await asyncio.sleep(0.1)
        self.assertEqual(texts([fleeting, *await heard(bram, group, 1)]), ["fleeting", "lasting"])

    @scene
    async def test_a_message_takes_the_lifetime_that_the_command_line_has_set(self, relays):
        ada, bram = await relays.enrol("ada"), await relays.enrol("bram")
        group = await make_group(ada, "bram")
        relays.run_as("ada", "disappear", "Quay", "1h")
        await asyncio.gather(ada.send(group, "fleeting"), ada.send(group, "lasting", lifetime_s=0))
        messages = await heard(bram, group, 2)
        self.assertEqual([(it.text, bool(it.expires_ms)) for it in messages], [("fleeting", True), ("lasting", False)])

    @scene
    async def test_each_error_has_its_class_and_says_why(self, relays):
        ada, bram = await relays.enrol("ada"), await relays.enrol("bram")
        group, key = await make_group(ada, "bram"), Secret.KEY_FILE(relays.key_file)
        await bram.catch_up()
        empty, invitation = relays.home("nobody"), relays.run("invite", "cho")

        async def carry_out(client, request):
            await client.outcome(await request)

        for call, error, saying in [
            (Client.open(empty, key), HawserError.NotEnrolled, "nobody"),
            (Client.open(relays.home("ada"), Secret.PASSPHRASE("guess")), HawserError.WrongSecret, "unlock"),
            (Client.enrol(empty, key, invitation[:-20]), HawserError.Invalid, "not a whole invitation"),
            (Client.enrol(empty, key, invitation, region="mars"), HawserError.Invalid, "r0, r1, r2"),
            (Client.enrol(relays.home("ada"), key, invitation), HawserError.Occupied, "another device"),
            (Client.enrol(relays.key_file + "/x", key, invitation), HawserError.Storage, "Not a directory"),
            (ada.send("Quay", "hello"), HawserError.Invalid, '"Quay" is not an id'),
            (ada.members("0" * 32), HawserError.Invalid, "no such group"),
            (ada.send(group, "x" * 1_000_000), HawserError.Invalid, "too long"),
            (ada.send(group, "\ud83d"), HawserError.Invalid, "surrogate"),
            (ada.create_group(""), HawserError.Invalid, "blank"),
            (ada.create_group("\n"), HawserError.Invalid, "blank"),
            (ada.send_file(group, "big", bytes(26 << 20)), HawserError.Invalid, "too long"),
            (carry_out(ada, ada.add(group, ["nobody"])), HawserError.Refused, "nobody"),
            (carry_out(bram, bram.remove(group, [await ada.me()])), HawserError.Refused, "admin"),
            (bram.send(group, "not for Ada"), HawserError.RemovalFailed, "removal"),
        ]:
            with self.subTest(saying), self.assertRaisesRegex(error, saying):
                await call
        await bram.dismiss_failed_removal(group)
        await bram.send(group, "for all")
        self.assertEqual(texts(await heard(ada, group, 1)), ["for all"])

        waiting = asyncio.create_task(ada.events(2**64 - 1))
        await ada.stop()
        with self.assertRaises(HawserError.Stopped):
            await waiting

    @scene
    async def test_a_linked_device_needs_its_passcode_is_announced_and_can_be_revoked(self, relays):
        ada, secret = await relays.enrol("ada"), Secret.PASSPHRASE("correct horse")
        linked = json.loads(relays.run_as("ada", "devices", "link", "--no-wait", "--json", "--app=https://localhost/"))
        for passcode in [None, "1234"]:
            with self.assertRaises(HawserError.WrongPasscode):
                await Client.enrol(relays.home("tablet"), secret, linked["link"], passcode)
        tablet = await Client.enrol(relays.home("tablet"), secret, linked["link"], linked["passcode"])
        self.assertEqual((await tablet.me()).account, (await ada.me()).account)

        other = await Client.enrol(relays.home("other"), secret, relays.run("invite", "ada", "--another-device"))
        device = (await other.me()).device
        while not (announcements := await ada.announcements()):
            await asyncio.sleep(0.1)
        self.assertEqual([it.device for it in announcements], [device])
        await ada.dismiss_announcements(announcements)
        self.assertEqual(await ada.announcements(), [])
        await ada.revoke(device)
        with self.assertRaises(HawserError.Rejected):
            await other.events(0)

    @scene
    async def test_a_message_that_is_queued_offline_goes_once_after_the_next_open(self, relays):
        ada, bram = await relays.enrol("ada"), await relays.enrol("bram")
        group = await make_group(ada, "bram")
        relays.kill(0, 1, 2)
        connection = await ada.connection()
        while connection.relay:
            connection = await ada.connection(previous=connection)
        ticket = await ada.send(group, "queued", once="key")
        with self.assertRaises(asyncio.TimeoutError):
            await asyncio.wait_for(ada.outcome(ticket), 0.1)
        await ada.stop()

        ada = await Client.open(relays.home("ada"), Secret.KEY_FILE(relays.key_file))
        self.assertEqual(await ada.send(group, "queued", once="key"), ticket)
        await ada.send(group, "the end")
        (quay,) = await ada.groups()
        self.assertEqual((quay.unsent, quay.wait.name, quay.wait.text), (2, "offline", "Waiting for a connection"))
        relays.start()
        self.assertEqual(texts(await heard(bram, group, 2)), ["queued", "the end"])

    @scene
    async def test_the_bot_answers_once_and_in_order_although_it_and_its_relay_are_killed(self, relays):
        ada, invitation = await relays.enrol("ada", "r1"), await relays.enrol_bot("echo")
        group, bot = await make_group(ada, "echo"), relays.start_bot("echo", invitation)
        words = [str(n) for n in range(600)]
        for start in range(0, len(words), 200):
            await asyncio.gather(*(ada.send(group, f"!echo {it}") for it in words[start : start + 200]))
            await heard(ada, group, start + 1)
            bot.kill()
            bot = relays.start_bot("echo", invitation)
        relays.kill(0)
        await ada.send(group, "!echo the end")
        self.assertEqual(texts(await heard(ada, group, len(words) + 1)), [*words, "the end"])

    @scene
    async def test_a_device_whose_invitation_was_passed_over_says_so(self, relays):
        """Bug FB7."""
        secret, answers = Secret.KEY_FILE(relays.key_file), []
        await (await relays.enrol("ada")).stop()
        earlier, later = (relays.run("invite", "ada", "--another-device") for _ in range(2))
        for name, invitation in [("tablet", later), ("laptop", earlier)]:
            client = await Client.enrol(relays.home(name), secret, invitation)
            answers.append(await client.is_passed_over())
            await client.stop()
        self.assertEqual(answers, [False, True])

    @scene
    async def test_a_sender_is_told_of_a_new_device_that_her_message_has_passed_by(self, relays):
        """Bug KA4. Only the admin could seat the laptop, whose invitation was passed over."""
        secret = Secret.KEY_FILE(relays.key_file)
        ada, bram, cleo = [await relays.enrol(it) for it in ("ada", "bram", "cleo")]
        group = await make_group(ada, "bram", "cleo")
        await ada.outcome(await ada.set_rules(group, only_admins_add=True))
        await ada.stop()
        await cleo.stop()
        await bram.catch_up()
        await bram.outcome(await bram.send(group, "Berth 4"))
        self.assertEqual([it.passed_by for it in await bram.groups()], [0])
        earlier, later = (relays.run("invite", "cleo", "--another-device") for _ in range(2))
        for name, invitation in [("tablet", later), ("laptop", earlier)]:
            await (await Client.enrol(relays.home(name), secret, invitation)).stop()
        await bram.outcome(await bram.send(group, "Berth 5"))
        self.assertEqual([it.passed_by for it in await bram.groups()], [1])

    @scene
    async def test_kotlin(self, relays):
        relays.start_bot("echo", await relays.enrol_bot("echo"))
        java = ["java", f"-Djna.library.path={os.environ['BINDINGS']}", "BindingsTestKt", relays.home("jvm")]
        subprocess.run([*java, relays.run("invite", "ada"), relays.run("invite", "bram")], check=True, timeout=TIMEOUT_S)
