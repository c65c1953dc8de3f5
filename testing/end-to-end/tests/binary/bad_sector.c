// Makes every read of a file fail with EIO if the file has the sticky bit, which its hard links share.

#define _GNU_SOURCE
#include <errno.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int fails(int descriptor) {
    struct stat file;
    if (fstat(descriptor, &file) || !S_ISREG(file.st_mode) || !(file.st_mode & S_ISVTX)) return 0;
    errno = EIO;
    return 1;
}

ssize_t read(int descriptor, void *into, size_t bytes) {
    return fails(descriptor) ? -1 : syscall(SYS_read, descriptor, into, bytes);
}

ssize_t pread64(int descriptor, void *into, size_t bytes, off64_t offset) {
    return fails(descriptor) ? -1 : syscall(SYS_pread64, descriptor, into, bytes, offset);
}
