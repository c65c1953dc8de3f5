// While the file $NO_MANIFESTS/refuse exists, a worker's disk has no room for a manifest.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int rename(const char *from, const char *to) {
    char path[PATH_MAX];
    snprintf(path, sizeof path, "%s/refuse", getenv("NO_MANIFESTS"));
    if (strstr(to, "/manifest.json") && !access(path, F_OK)) {
        errno = ENOSPC;
        return -1;
    }
    return ((__typeof__(rename) *)dlsym(RTLD_NEXT, "rename"))(from, to);
}
