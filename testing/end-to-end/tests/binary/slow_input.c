// Preloaded into workers. While the file $SLOW/slow exists, each read at an offset takes 300 ms more.
// The 40th such read fails, and removes the file.
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pread64(int fd, void *bytes, size_t count, off64_t offset) {
    static _Atomic int reads;
    char slow[4096];
    snprintf(slow, sizeof slow, "%s/slow", getenv("SLOW"));
    if (access(slow, F_OK) == 0) {
        usleep(300000);
        if (++reads == 40) {
            unlink(slow);
            errno = EIO;
            return -1;
        }
    }
    return syscall(SYS_pread64, fd, bytes, count, offset);
}
