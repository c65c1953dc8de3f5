// Preloaded into workers. Each variable that is set gives the disk one fault:
//
//   SYNC_MICROS    each sync takes so much longer
//   SPOILED_FILES  so many stored files have a wrong byte by the time that they get their names
//   HUNG_INODE     reads of this file never return, under any of its names
//   HUNG_NAME      nor does the opening of a file whose path has this text
//   CUT            is no fault of the disk: while this file holds an IP address, nothing can be sent there
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

static unsigned long number(const char *name) { return getenv(name) ? strtoul(getenv(name), NULL, 10) : 0; }

int fsync(int file) { return usleep(number("SYNC_MICROS")), syscall(SYS_fsync, file); }

int fdatasync(int file) { return usleep(number("SYNC_MICROS")), syscall(SYS_fdatasync, file); }

int rename(const char *from, const char *to) {
    static _Atomic unsigned long named;
    struct stat before;
    if (strstr(to, "/store/") && strstr(to, ".parquet") && named++ < number("SPOILED_FILES") && !stat(from, &before)) {
        int file = open(from, O_RDWR);
        if (pwrite(file, "?", 1, 1) != 1) abort();
        futimens(file, (struct timespec[]){before.st_atim, before.st_mtim});
        close(file);
    }
    return renameat(AT_FDCWD, from, AT_FDCWD, to);
}

static void before_read(int file) {
    struct stat about;
    while (number("HUNG_INODE") && !fstat(file, &about) && S_ISREG(about.st_mode) && about.st_ino == number("HUNG_INODE")) pause();
}

ssize_t read(int file, void *to, size_t bytes) { return before_read(file), syscall(SYS_read, file, to, bytes); }

ssize_t pread64(int file, void *to, size_t bytes, off_t offset) { return before_read(file), syscall(SYS_pread64, file, to, bytes, offset); }

int open64(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    int mode = va_arg(rest, int);
    va_end(rest);
    while (getenv("HUNG_NAME") && strstr(path, getenv("HUNG_NAME"))) pause();
    return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}

static int is_cut(int socket) {
    struct sockaddr_in peer;
    char host[INET_ADDRSTRLEN] = "";
    if (!getenv("CUT") || getpeername(socket, (struct sockaddr *)&peer, &(socklen_t){sizeof peer})) return 0;
    int file = syscall(SYS_openat, AT_FDCWD, getenv("CUT"), O_RDONLY);
    if (file >= 0) syscall(SYS_read, file, host, sizeof host - 1), close(file);
    return peer.sin_addr.s_addr == inet_addr(host) && (errno = EHOSTUNREACH);
}

ssize_t send(int socket, const void *from, size_t bytes, int flags) {
    return is_cut(socket) ? -1 : syscall(SYS_sendto, socket, from, bytes, flags, NULL, 0);
}

ssize_t writev(int file, const struct iovec *parts, int count) { return is_cut(file) ? -1 : syscall(SYS_writev, file, parts, count); }
