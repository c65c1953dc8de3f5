// Kills a node just before its Nth change to a file or a folder. N is in the file `$CRASH/crash`.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static _Atomic int left;

__attribute__((constructor)) static void read_count(void) {
    char path[4096];
    int count = 0;
    snprintf(path, sizeof path, "%s/crash", getenv("CRASH"));
    FILE *file = fopen(path, "r");
    if (file && fscanf(file, "%d", &count) == 1) left = count;
    if (file) fclose(file);
}

#define STEP(type, name, parameters, arguments, is_change)               \
    type name parameters {                                               \
        if ((is_change) && --left == 0) raise(SIGKILL);                  \
        return ((type(*) parameters)dlsym(RTLD_NEXT, #name)) arguments;  \
    }

STEP(ssize_t, write, (int file, const void *bytes, size_t count), (file, bytes, count), file > 2)
STEP(ssize_t, pwrite64, (int file, const void *bytes, size_t count, off64_t at), (file, bytes, count, at), 1)
STEP(int, ftruncate64, (int file, off64_t length), (file, length), 1)
STEP(int, fsync, (int file), (file), 1)
STEP(int, fdatasync, (int file), (file), 1)
STEP(int, rename, (const char *from, const char *to), (from, to), 1)
STEP(int, unlink, (const char *path), (path), 1)
