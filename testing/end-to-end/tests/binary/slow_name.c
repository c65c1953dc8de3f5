// Preloaded into workers. Holds the sync that follows the naming of one stored file, by the files in
// $SLOW_NAME: the worker that removes `armed` waits there for as long as `held` exists.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static __thread int is_held;

static const char *flag(const char *name) {
    static __thread char path[4096];
    snprintf(path, sizeof path, "%s/%s", getenv("SLOW_NAME"), name);
    return path;
}

int rename(const char *from, const char *to) {
    const char *ending = strrchr(to, '.');
    if (ending && strcmp(ending, ".parquet") == 0 && unlink(flag("armed")) == 0) is_held = 1;
    return ((int (*)(const char *, const char *))dlsym(RTLD_NEXT, "rename"))(from, to);
}

int fsync(int file) {
    while (is_held && access(flag("held"), F_OK) == 0) usleep(10000);
    is_held = 0;
    return ((int (*)(int))dlsym(RTLD_NEXT, "fsync"))(file);
}
