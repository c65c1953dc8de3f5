// Preloaded into workers. While the file $HANG/hung exists, every read of a file whose path begins
// with its text blocks, as on a dead mount. Such a read makes the file $HANG/struck.
// While $HANG/dead exists too, so does every look-up of such a path.
// While $HANG/frozen does, so does every long write to such a file, and from then on closing one.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static void before_call(const char *name, int fd) {
    char hung[4096], link[32], prefix[4096] = {0}, path[4096] = {0};
    snprintf(hung, sizeof hung, "%s/hung", getenv("HANG"));
    int file = open(hung, O_RDONLY | O_CLOEXEC);
    if (file < 0) return;
    long length = syscall(SYS_read, file, prefix, sizeof prefix - 1);
    syscall(SYS_close, file);
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (length <= 0 || (!name && readlink(link, path, sizeof path - 1) < 0)) return;
    if (strncmp(name ? name : path, prefix, length) != 0) return;
    snprintf(path, sizeof path, "%s/struck", getenv("HANG"));
    syscall(SYS_close, open(path, O_CREAT | O_WRONLY | O_CLOEXEC, 0644));
    while (access(hung, F_OK) == 0) usleep(50000);
}

ssize_t read(int fd, void *bytes, size_t count) {
    before_call(NULL, fd);
    return syscall(SYS_read, fd, bytes, count);
}

ssize_t pread64(int fd, void *bytes, size_t count, off64_t offset) {
    before_call(NULL, fd);
    return syscall(SYS_pread64, fd, bytes, count, offset);
}

static void before_lookup(const char *name) {
    char dead[4096];
    snprintf(dead, sizeof dead, "%s/dead", getenv("HANG"));
    if (name && access(dead, F_OK) == 0) before_call(name, -1);
}

char *realpath(const char *name, char *real) {
    before_lookup(name);
    return ((char *(*)(const char *, char *))dlsym(RTLD_NEXT, "realpath"))(name, real);
}

void *opendir(const char *name) {
    before_lookup(name);
    return ((void *(*)(const char *))dlsym(RTLD_NEXT, "opendir"))(name);
}

static void before_change(int fd) {
    char frozen[4096];
    snprintf(frozen, sizeof frozen, "%s/frozen", getenv("HANG"));
    if (access(frozen, F_OK) == 0) before_call(NULL, fd);
}

ssize_t pwrite64(int fd, const void *bytes, size_t count, off64_t offset) {
    if (count >= 1 << 18) before_change(fd);
    return syscall(SYS_pwrite64, fd, bytes, count, offset);
}

int close(int fd) {
    char struck[4096];
    snprintf(struck, sizeof struck, "%s/struck", getenv("HANG"));
    if (access(struck, F_OK) == 0) before_change(fd);
    return syscall(SYS_close, fd);
}
