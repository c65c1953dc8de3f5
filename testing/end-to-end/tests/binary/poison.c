// Preloaded into workers. Makes one Parquet file fatal to whichever process parses its footer, as a
// bug or the OOM killer would. The file's `created_by` is 12,345 bytes that begin with POISON, and
// the process dies as it copies that string. The files in $POISON say how:
//   overflow   by overflowing its stack
//   oom        by SIGKILL, which leaves no trace
//   worker-N   by SIGKILL if it is a worker, once for each such file
//   child-N    by SIGKILL if it is a worker's child, once for each such file
#define _GNU_SOURCE
#undef _FORTIFY_SOURCE
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

// Volatile, or the compiler could turn the call back into one of memcpy.
static void *(*volatile copy)(void *, const void *, size_t) = memmove;

static const char *flag(const char *name, int number) {
    static __thread char path[4096];
    snprintf(path, sizeof path, number < 0 ? "%s/%s" : "%s/%s-%d", getenv("POISON"), name, number);
    return path;
}

static int is_worker(void) {
    char line[4096] = {0};
    int file = open("/proc/self/cmdline", O_RDONLY);
    ssize_t length = read(file, line, sizeof line - 1);
    close(file);
    return length > 0 && strcmp(line + strlen(line) + 1, "worker") == 0;
}

static int descend(int depth) {
    volatile char frame[256] = {depth};
    return depth < 0 ? 0 : descend(depth + 1) + frame[0];
}

void *memcpy(void *to, const void *from, size_t bytes) {
    if (bytes == 12345 && memcmp(from, "POISON", 6) == 0) {
        if (access(flag("overflow", -1), F_OK) == 0) descend(0);
        if (access(flag("oom", -1), F_OK) == 0) raise(SIGKILL);
        for (int number = 0; number < 10; number++)
            if (unlink(flag(is_worker() ? "worker" : "child", number)) == 0) raise(SIGKILL);
    }
    return copy(to, from, bytes);
}
