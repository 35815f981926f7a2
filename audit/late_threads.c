// Preloaded, this holds tokio's threads, all but its one worker, until the program's destructors have run, as a busy machine may.
// A program that runs none ends with them still held.

#define _GNU_SOURCE
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static atomic_int is_exiting, threads;

int pthread_setname_np(pthread_t thread, const char *name) {
  if (strncmp(name, "tokio", 5) || threads++ == 0) return 0;
  fputs("a thread is held\n", stderr);
  while (!is_exiting) usleep(1000);
  return 0;
}

__attribute__((destructor)) static void linger(void) {
  is_exiting = 1;
  sleep(1);
}
