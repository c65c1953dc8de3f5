// While the file $NO_MANIFESTS/refuse exists, a worker's disk has no room for a manifest.
// While `no-folders` exists beside it, it has none for a folder, and while `no-records` does, none for the record of a drop.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/types.h>
#include <unistd.h>

static int is_set(const char *flag) {
    char path[PATH_MAX];
    snprintf(path, sizeof path, "%s/%s", getenv("NO_MANIFESTS"), flag);
    return !access(path, F_OK);
}

int mkdir(const char *path, mode_t mode) {
    if (is_set("no-folders") && access(path, F_OK)) {
        errno = ENOSPC;
        return -1;
    }
    return ((__typeof__(mkdir) *)dlsym(RTLD_NEXT, "mkdir"))(path, mode);
}

int open64(const char *path, int flags, mode_t mode) {
    if (strstr(path, "/dropped/") && is_set("no-records")) {
        errno = ENOSPC;
        return -1;
    }
    return ((__typeof__(open64) *)dlsym(RTLD_NEXT, "open64"))(path, flags, mode);
}

int rename(const char *from, const char *to) {
    if (strstr(to, "/manifest.json") && is_set("refuse")) {
        errno = ENOSPC;
        return -1;
    }
    return ((__typeof__(rename) *)dlsym(RTLD_NEXT, "rename"))(from, to);
}
