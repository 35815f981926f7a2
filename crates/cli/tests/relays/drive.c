// A stand-in for a USB drive, for LD_PRELOAD. As on exFAT under FUSE, there are no hard links, no
// unnamed files and no renaming with flags. It also prints the names that a sync has made durable.

#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stddef.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#define LOAD(field) BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, field))
#define FAIL(error) BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | (error))
#define ALLOW BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)
#define UNLESS_CALL(call, skip) BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, call, 0, skip)
#define REFUSE_FLAGS(call, argument, flags, error) \
    UNLESS_CALL(call, 4), LOAD(args[argument]), BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, flags, 0, 1), FAIL(error), ALLOW

__attribute__((constructor)) static void mount_drive(void) {
    if (!getenv("NO_LINKS")) return;
    struct sock_filter rules[] = {
        LOAD(nr),
        UNLESS_CALL(SYS_linkat, 1), FAIL(EPERM),
#ifdef SYS_link
        UNLESS_CALL(SYS_link, 1), FAIL(EPERM),
        REFUSE_FLAGS(SYS_open, 1, O_TMPFILE & ~O_DIRECTORY, EOPNOTSUPP),
#endif
        REFUSE_FLAGS(SYS_openat, 2, O_TMPFILE & ~O_DIRECTORY, EOPNOTSUPP),
        REFUSE_FLAGS(SYS_renameat2, 4, ~0u, EINVAL),
        ALLOW,
    };
    struct sock_fprog filter = {sizeof rules / sizeof *rules, rules};
    if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) || prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter)) abort();
}

int fsync(int file) {
    char path[32];
    sprintf(path, "/proc/self/fd/%d", file);
    DIR *folder = opendir(path);
    for (struct dirent *it; folder && (it = readdir(folder));) dprintf(2, "durable %s\n", it->d_name);
    if (folder) closedir(folder);
    return syscall(SYS_fsync, file);
}
