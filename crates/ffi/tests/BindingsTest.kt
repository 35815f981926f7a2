// The generated Kotlin, on the JVM. test_bindings.py starts the relays and the bot, and runs this.

import hawser.*
import java.io.File
import java.util.concurrent.locks.LockSupport
import kotlin.random.Random
import kotlin.system.measureNanoTime
import kotlin.test.*
import kotlinx.coroutines.*
import kotlinx.coroutines.flow.*

fun Client.follow(group: GroupId): Flow<EventKind> = flow {
    var after = 0UL
    while (true) for (event in events(after, group)) {
        after = event.position
        emit(event.kind)
    }
}

fun Client.heard(group: GroupId): Flow<Message> =
    follow(group).filterIsInstance<EventKind.Posted>().map { it.message }.filterNot { it.own }

suspend fun membersJoinAndTalk(ada: Client, bram: Client, group: GroupId) {
    val words = "Berth 4 \u0000 ⚓ 🚢 e\u0301\r\n"
    val sent = ada.outcome(ada.send(group, words))
    val message = bram.heard(group).first()
    assertEquals(Triple(words, sent.record, ada.me()), Triple(message.text, message.record, message.sender))
    assertEquals("ada", bram.groups().single().requestedBy?.person)
    bram.accept(group)
    assertEquals(setOf("ada", "bram", "echo"), bram.members(group).map { it.person }.toSet())
    assertEquals(listOf(message), bram.history(group, words = "berth"))
}

suspend fun aFileArrivesWhole(ada: Client, bram: Client, group: GroupId) {
    val content = Random.nextBytes(3 shl 19)
    ada.sendFile(group, "plan.pdf", content, caption = "the plan")
    val message = bram.heard(group).first { it.attachment?.name == "plan.pdf" }
    assertContentEquals(content, bram.fetchFile(message.position))
}

suspend fun manyThreadsSendAndACancelledReaderMissesNothing(ada: Client, group: GroupId) = coroutineScope {
    var after = ada.newest()
    for (thread in 0..3) launch(Dispatchers.Default) { repeat(25) { ada.send(group, "!echo $thread $it") } }
    val answers = mutableListOf<String>()
    var limitMs = 1L
    while (answers.size < 100) {
        val events = withTimeoutOrNull(limitMs++) { ada.events(after) } ?: continue
        after = events.last().position
        limitMs = 1
        val messages = events.mapNotNull { (it.kind as? EventKind.Posted)?.message }
        answers += messages.filter { it.sender.person == "echo" }.map { it.text!! }
    }
    for (thread in 0..3) assertEquals(List(25) { "$thread $it" }, answers.filter { it.startsWith("$thread ") })
}

// With no dispatcher, a coroutine goes on in the thread that woke it. The command needs the device.
suspend fun aCallerThatBlocksDoesNotStopTheDevice(bram: Client, folder: String) = withContext(Dispatchers.Unconfined) {
    bram.catchUp()
    val command = ProcessBuilder(System.getenv("HAWSER"), "status", "--home=$folder/bram", "--key-file=$folder/key")
    assertEquals(0, command.start().waitFor())
}

suspend fun aRemovedMemberReadsNoMore(ada: Client, bram: Client, group: GroupId) {
    ada.remove(group, ada.members(group).filter { it.person == "bram" })
    ada.outcome(ada.send(group, "not for Bram"))
    bram.follow(group).first { it is EventKind.Removed }
    assertEquals(emptyList(), bram.history(group, words = "not for Bram"))
    assertFailsWith<HawserException.NotAMember> { bram.send(group, "hello?") }
}

// Bug VA12. The cancellations are spread over twice the time that an open takes.
suspend fun cancelledOpensLeaveNoClient(folder: String, secret: Secret) = coroutineScope {
    fun open() = launch(Dispatchers.Default) { Client.open(folder, secret).close() }
    val openNs = List(9) { measureNanoTime { open().join() } }.sorted()[4]
    repeat(400) {
        val opening = open()
        LockSupport.parkNanos(openNs * it / 200)
        opening.cancelAndJoin()
    }
    fun isLock(file: File) = runCatching { file.canonicalPath.endsWith("device.lock") }.getOrDefault(false)
    while (File("/proc/self/fd").listFiles()!!.any(::isLock)) delay(10)
}

fun main(args: Array<String>) = runBlocking {
    val (folder, forAda, forBram) = args
    val secret = Secret.Passphrase("correct horse")
    val ada = Client.enrol("$folder/ada", secret, forAda)
    val bram = Client.enrol("$folder/bram", Secret.KeyFile("$folder/key"), forBram, region = "r2")
    val group = ada.createGroup("Quay").group
    ada.add(group, listOf("bram", "echo"))

    membersJoinAndTalk(ada, bram, group)
    aFileArrivesWhole(ada, bram, group)
    manyThreadsSendAndACancelledReaderMissesNothing(ada, group)
    aCallerThatBlocksDoesNotStopTheDevice(bram, folder)
    aRemovedMemberReadsNoMore(ada, bram, group)
    assertEquals("\"Quay\" is not an id", assertFailsWith<HawserException.Invalid> { ada.members("Quay") }.message)

    listOf(ada, bram).forEach { it.stop() }
    assertFailsWith<HawserException.Stopped> { ada.groups() }
    assertFailsWith<HawserException.WrongSecret> { Client.open("$folder/ada", Secret.Passphrase("guess")) }
    Client.open("$folder/ada", secret).use { assertEquals("not for Bram", it.history(group).first().text) }
    // Bug VE8. The next line also shows that this client has ended.
    Client.open("$folder/ada", secret).use { assertFailsWith<HawserException.Invalid> { it.send(group, "\ud83d") } }
    cancelledOpensLeaveNoClient("$folder/bram", Secret.KeyFile("$folder/key"))
}
