// A disk whose reads of files under /archive/ take as many ms as the file $SLOW_FILE says. With a second number, so do all syncs.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static void delay(int fd, int which) {
  char link[64], path[512]; long ms[2] = {0, 0};
  snprintf(link, 64, "/proc/self/fd/%d", fd);
  ssize_t n = readlink(link, path, 511);
  if (n < 0) return;
  path[n] = 0;
  if (!strstr(path, which ? "/data" : "/archive/")) return;
  FILE *f = fopen(getenv("SLOW_FILE"), "r");
  if (!f) return;
  fscanf(f, "%ld %ld", ms, ms + 1); fclose(f);
  sleep(ms[which] / 1000); usleep(ms[which] % 1000 * 1000);
}
ssize_t pread64(int fd, void *b, size_t n, off64_t o) { delay(fd, 0); return ((ssize_t (*)(int, void *, size_t, off64_t))dlsym(RTLD_NEXT, "pread64"))(fd, b, n, o); }
int fdatasync(int fd) { delay(fd, 1); return ((int (*)(int))dlsym(RTLD_NEXT, "fdatasync"))(fd); }
int fsync(int fd) { delay(fd, 1); return ((int (*)(int))dlsym(RTLD_NEXT, "fsync"))(fd); }
