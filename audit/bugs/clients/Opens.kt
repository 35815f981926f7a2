// Counts the clients that still have a folder open, after opens that were closed or cancelled.

import hawser.*
import java.io.File
import java.util.concurrent.locks.LockSupport
import kotlinx.coroutines.*

suspend fun report(name: String) {
    repeat(3) { System.gc(); delay(1000) }
    val locks = File("/proc/self/fd").listFiles()!!.count { runCatching { it.canonicalPath.endsWith("device.lock") }.getOrDefault(false) }
    println("$name $locks")
}

fun main(args: Array<String>) = runBlocking {
    val (folder, key) = args
    val secret = Secret.KeyFile(key)
    repeat(100) { Client.open(folder, secret).close() }
    report("closed")
    Client.open(folder, secret).use { withTimeoutOrNull(300) { it.events(it.newest() + 99UL) } }
    report("waited")
    repeat(400) {
        val job = launch(Dispatchers.Default) { Client.open(folder, secret).close() }
        LockSupport.parkNanos(it * 15_000L)
        job.cancelAndJoin()
    }
    report("cancelled")
}
