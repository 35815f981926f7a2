// Preloaded into a relay, so that a test can cut its power and move its clock while the relay
// itself knows of neither.
//
// HAWSER_SHIM_CLOCK names a file of eight bytes: nanoseconds to add to the wall clock.
//
// HAWSER_SHIM_AILMENTS names a file that holds a `struct ailments`.
//
// HAWSER_SHIM_JOURNAL names a file to which we append, before each change to a regular file, what
// it takes to undo that change, and after each sync, which changes it made safe. The reader is
// src/stage/journal.rs. Writes through a mapping or a raw system call are not seen.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

// The C library's own version of a function.
#define REAL(name)                                                                                 \
  ({                                                                                               \
    static __typeof__(name) *real;                                                                 \
    if (!real) real = dlsym(RTLD_NEXT, #name);                                                     \
    real;                                                                                          \
  })

enum { UNDO = 1, UNDO_ZEROS = 2, SAFE = 3 };
enum { CHUNK = 1 << 20, AT_CURSOR = -1, LEAP_SECONDS = 40 * 86400 };

// UNDO: the file was `size` long, with the `length` bytes that follow at `offset`.
// UNDO_ZEROS: the same, but the bytes were zeros, and do not follow.
// SAFE: the file's changes journalled before `offset` can no longer be lost.
struct entry {
  uint64_t kind, inode, offset, length, size;
};

struct ailments {
  char slow_disk, full_disk, wall_clock_ahead, wall_clock_behind;
  // How many more times the monotonic clock has leapt forward than back.
  int32_t monotonic_leaps;
  // How long a slow disk's sync takes, if not a second.
  uint32_t sync_microseconds;
};

static const struct ailments healthy;
static const volatile struct ailments *ailments = &healthy;
static int journal = -1;
static const volatile int64_t *clock_offset;

static void fail(const char *what) {
  perror(what);
  abort();
}

static void *map(const char *path, size_t length) {
  int fd = REAL(open)(path, O_RDONLY);
  void *mapping = mmap(NULL, length, PROT_READ, MAP_SHARED, fd, 0);
  if (mapping == MAP_FAILED) fail(path);
  close(fd);
  return mapping;
}

__attribute__((constructor)) static void start(void) {
  const char *path;
  // These three let a test move a relay's clock, make it ail and cut its power, without root. The
  // gain was not measured; a synced 4 KiB write took 78 to 93 microseconds of CPU with the library,
  // and 63 to 103 without. They are unset because they exist only to inject faults. The tests set
  // them when a workload needs them. See journal/decisions/power-loss-by-undo-journal.md.
  if ((path = getenv("HAWSER_SHIM_CLOCK"))) clock_offset = map(path, sizeof *clock_offset);
  if ((path = getenv("HAWSER_SHIM_AILMENTS"))) ailments = map(path, sizeof *ailments);
  if ((path = getenv("HAWSER_SHIM_JOURNAL"))) {
    journal = REAL(open)(path, O_WRONLY | O_APPEND | O_CLOEXEC);
    if (journal < 0) fail(path);
  }
}

static time_t monotonic_error(void) { return (time_t)ailments->monotonic_leaps * LEAP_SECONDS; }

int clock_gettime(clockid_t clock, struct timespec *now) {
  int result = REAL(clock_gettime)(clock, now);
  if (!result && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) {
    now->tv_sec += (ailments->wall_clock_ahead - ailments->wall_clock_behind) * LEAP_SECONDS;
    int64_t nanoseconds = now->tv_sec * 1000000000LL + now->tv_nsec;
    if (clock_offset) nanoseconds += *clock_offset;
    now->tv_sec = nanoseconds / 1000000000;
    now->tv_nsec = nanoseconds % 1000000000;
  }
  if (!result && clock == CLOCK_MONOTONIC) now->tv_sec += monotonic_error();
  return result;
}

// Rust's timed waits give the kernel a deadline on the monotonic clock, whose leaps the kernel
// has not seen.
long syscall(long number, ...) {
  long arguments[6];
  va_list rest;
  va_start(rest, number);
  for (int i = 0; i < 6; i++) arguments[i] = va_arg(rest, long);
  va_end(rest);
  struct timespec deadline;
  int operation = arguments[1] & ~FUTEX_PRIVATE_FLAG;
  if (number == SYS_futex && operation == FUTEX_WAIT_BITSET && arguments[3]) {
    deadline = *(struct timespec *)arguments[3];
    deadline.tv_sec -= monotonic_error();
    if (deadline.tv_sec < 0) deadline.tv_sec = 0;
    arguments[3] = (long)&deadline;
  }
  return REAL(syscall)(number, arguments[0], arguments[1], arguments[2], arguments[3],
                       arguments[4], arguments[5]);
}

// One system call, so that entries of different threads do not mix.
static void append(struct entry entry, void *bytes) {
  struct iovec parts[] = {{&entry, sizeof entry}, {bytes, entry.kind == UNDO ? entry.length : 0}};
  if (syscall(SYS_writev, journal, parts, 2) != (long)(sizeof entry + parts[1].iov_len))
    fail("shim journal");
}

static int watched(int fd, struct stat *file) {
  return journal >= 0 && fd > STDERR_FILENO && !fstat(fd, file) && S_ISREG(file->st_mode);
}

// A relay's witness is in memory that it has claimed already, so no full disk can refuse a write to it.
static int is_witness(int fd) {
  char link[32], path[4096] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  const char *name = readlink(link, path, sizeof path - 1) > 0 ? strrchr(path, '/') : NULL;
  return name && !strncmp(name, "/witness-", strlen("/witness-"));
}

static uint64_t journal_end(void) {
  struct stat file;
  if (fstat(journal, &file)) fail("shim journal");
  return file.st_size;
}

static void mark_safe(const struct stat *file, uint64_t before) {
  append((struct entry){SAFE, file->st_ino, before, 0, 0}, NULL);
}

// The descriptor may be open for writing only.
static void read_old(int fd, char *bytes, size_t length, off_t offset) {
  if (pread(fd, bytes, length, offset) >= 0) return;
  char path[32];
  snprintf(path, sizeof path, "/proc/self/fd/%d", fd);
  int again = REAL(open)(path, O_RDONLY | O_CLOEXEC);
  if (pread(again, bytes, length, offset) < 0) fail(path);
  close(again);
}

// Journals the file's size, and whatever it holds from `start` to `end`.
static void keep(int fd, const struct stat *file, off_t start, off_t end) {
  if (end > file->st_size) end = file->st_size;
  if (start >= end) append((struct entry){UNDO, file->st_ino, 0, 0, file->st_size}, NULL);
  for (; start < end; start += CHUNK) {
    size_t length = end - start < CHUNK ? end - start : CHUNK;
    char *bytes = calloc(1, length);
    read_old(fd, bytes, length, start);
    int zeros = !bytes[0] && !memcmp(bytes, bytes + 1, length - 1);
    append((struct entry){zeros ? UNDO_ZEROS : UNDO, file->st_ino, start, length, file->st_size},
           bytes);
    free(bytes);
  }
}

static size_t total(const struct iovec *parts, int count) {
  size_t length = 0;
  while (count--) length += parts[count].iov_len;
  return length;
}

#define WRITE(name, parameters, arguments, at, length)                                             \
  ssize_t name parameters {                                                                        \
    struct stat file;                                                                              \
    if (!watched(fd, &file)) return REAL(name) arguments;                                          \
    if (ailments->full_disk && !is_witness(fd)) return errno = ENOSPC, -1;                         \
    int flags = fcntl(fd, F_GETFL);                                                                \
    off_t start = flags & O_APPEND ? file.st_size : at == AT_CURSOR ? lseek(fd, 0, SEEK_CUR) : at; \
    keep(fd, &file, start, start + length);                                                        \
    ssize_t written = REAL(name) arguments;                                                        \
    if (written >= 0 && flags & O_DSYNC) mark_safe(&file, journal_end());                          \
    return written;                                                                                \
  }

WRITE(write, (int fd, const void *b, size_t n), (fd, b, n), AT_CURSOR, n)
WRITE(pwrite, (int fd, const void *b, size_t n, off_t o), (fd, b, n, o), o, n)
WRITE(pwrite64, (int fd, const void *b, size_t n, off64_t o), (fd, b, n, o), o, n)
WRITE(writev, (int fd, const struct iovec *v, int n), (fd, v, n), AT_CURSOR, total(v, n))
WRITE(pwritev, (int fd, const struct iovec *v, int n, off_t o), (fd, v, n, o), o, total(v, n))
WRITE(pwritev64, (int fd, const struct iovec *v, int n, off64_t o), (fd, v, n, o), o, total(v, n))

#define RESIZE(name, parameters, arguments, start, end)                                            \
  int name parameters {                                                                            \
    struct stat file;                                                                              \
    if (watched(fd, &file)) keep(fd, &file, start, end);                                           \
    return REAL(name) arguments;                                                                   \
  }

RESIZE(ftruncate, (int fd, off_t n), (fd, n), n, file.st_size)
RESIZE(ftruncate64, (int fd, off64_t n), (fd, n), n, file.st_size)
RESIZE(fallocate, (int fd, int mode, off_t o, off_t n), (fd, mode, o, n), o, o + n)
RESIZE(fallocate64, (int fd, int mode, off64_t o, off64_t n), (fd, mode, o, n), o, o + n)

static void delay_sync(void) {
  uint32_t microseconds = ailments->sync_microseconds;
  if (ailments->slow_disk) usleep(microseconds ? microseconds : 1000000);
}

// A sync covers only what was written before it began.
#define SYNC(name)                                                                                 \
  int name(int fd) {                                                                               \
    struct stat file;                                                                              \
    if (!watched(fd, &file)) return REAL(name)(fd);                                                \
    uint64_t before = journal_end();                                                               \
    delay_sync();                                                                                  \
    int result = REAL(name)(fd);                                                                   \
    if (!result) mark_safe(&file, before);                                                         \
    return result;                                                                                 \
  }

SYNC(fsync)
SYNC(fdatasync)

static int open_watched(int directory, const char *path, int flags, mode_t mode) {
  struct stat file;
  int creating = journal >= 0 && flags & O_CREAT && fstatat(directory, path, &file, 0);
  int truncating = journal >= 0 && flags & O_TRUNC;
  int fd = REAL(openat64)(directory, path, truncating ? flags & ~O_TRUNC : flags, mode);
  if (!watched(fd, &file)) return fd;
  // A new file may reuse the inode of a deleted one, whose changes must not be undone in it.
  if (creating) mark_safe(&file, journal_end());
  if (truncating && file.st_size && ftruncate(fd, 0)) fail(path);
  return fd;
}

#define OPEN(name, parameters, directory)                                                          \
  int name parameters {                                                                            \
    va_list rest;                                                                                  \
    va_start(rest, flags);                                                                         \
    mode_t mode = flags & O_CREAT || (flags & O_TMPFILE) == O_TMPFILE ? va_arg(rest, mode_t) : 0;  \
    va_end(rest);                                                                                  \
    return open_watched(directory, path, flags, mode);                                             \
  }

OPEN(open, (const char *path, int flags, ...), AT_FDCWD)
OPEN(open64, (const char *path, int flags, ...), AT_FDCWD)
OPEN(openat, (int directory, const char *path, int flags, ...), directory)
OPEN(openat64, (int directory, const char *path, int flags, ...), directory)
