// A stand-in resolver, for LD_PRELOAD. Every name has the addresses in $ADDRESSES, in that order.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <stdlib.h>
#include <string.h>

int getaddrinfo(const char *name, const char *port, const struct addrinfo *hints, struct addrinfo **list) {
  typeof(getaddrinfo) *real = dlsym(RTLD_NEXT, "getaddrinfo");
  char *rest = strdupa(getenv("ADDRESSES"));
  int failure = EAI_NONAME;
  for (char *address; (address = strtok_r(rest, " ", &rest));) {
    if ((failure = real(address, port, hints, list))) break;
    while (*list) list = &(*list)->ai_next;
  }
  return failure;
}
