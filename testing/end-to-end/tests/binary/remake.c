// Puts the table `other` in the place of `out` as a join begins to write a version there, which is
// after it has read the table for the last time.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <string.h>

char *realpath(const char *path, char *real) {
    int is_version = strstr(path, "_delta_log/.tmp") || strstr(path, "metadata/.tmp") ||
                     strstr(path, "00000000000000000001.json");
    if (is_version && rename("out", "gone") == 0) rename("other", "out");
    return ((char *(*)(const char *, char *))dlsym(RTLD_NEXT, "realpath"))(path, real);
}
