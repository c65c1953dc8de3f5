// While the file $HELD_PATH/held has some text, opening a path that contains that text waits.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <limits.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int open64(const char *path, int flags, ...) {
    __typeof__(open64) *real = dlsym(RTLD_NEXT, "open64");
    va_list rest;
    va_start(rest, flags);
    mode_t mode = va_arg(rest, mode_t);
    va_end(rest);

    char held[PATH_MAX], text[PATH_MAX] = {0};
    snprintf(held, sizeof held, "%s/held", getenv("HELD_PATH"));
    int file = real(held, O_RDONLY | O_CLOEXEC);
    int is_held = file >= 0 && read(file, text, sizeof text - 1) > 0 && strstr(path, text);
    if (file >= 0) close(file);
    while (is_held && !access(held, F_OK)) usleep(10000);
    return real(path, flags, mode);
}
