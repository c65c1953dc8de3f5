// Preloaded into every node, to give it a disk and a wall clock that the chaos run controls, with no privileges.
//
// A node started with `--data HOME/data` obeys the file HOME/faults. Its disk is HOME/data and HOME/input.
// Before each write, what it overwrites goes to HOME/unsynced/INODE, and a sync deletes that file.
// For a directory, that file lists its new names. Undoing all that these files hold is a power loss.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

enum health { SOUND, FULL, FAILING, HUNG };
enum access { READS, GROWS, CHANGES };
struct faults { int64_t health, clock_offset_s, hits; };
struct undo { int64_t file_bytes, offset, old_bytes; };

// With an instant sync, no power loss would ever fall between a write and its sync.
enum { SYNC_MICROSECONDS = 4000 };

static volatile struct faults *faults;
static char home[PATH_MAX / 2];
static pthread_mutex_t undo_lock = PTHREAD_MUTEX_INITIALIZER;

#define REAL(name) ({ static __typeof__(name) *real; if (!real) real = dlsym(RTLD_NEXT, #name); real; })

__attribute__((constructor)) static void find_home(int argc, char **argv) {
    for (int i = 1; i + 1 < argc; i++) {
        char *name = strrchr(argv[i + 1], '/'), path[PATH_MAX];
        if (strcmp(argv[i], "--data") || !name) continue;
        snprintf(home, sizeof home, "%.*s", (int)(name + 1 - argv[i + 1]), argv[i + 1]);
        snprintf(path, sizeof path, "%sfaults", home);
        int file = open(path, O_RDWR);
        if (file < 0) return;
        faults = mmap(NULL, sizeof *faults, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
        if (faults == MAP_FAILED) abort();
        close(file);
    }
}

static int path_on_disk(const char *path) { return faults && !strncmp(path, home, strlen(home)); }

static int file_on_disk(int file) {
    struct stat about;
    if (!faults || fstat(file, &about) || !(S_ISREG(about.st_mode) || S_ISDIR(about.st_mode))) return 0;
    char link[32], path[PATH_MAX] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    return readlink(link, path, sizeof path - 1) > 0 && path_on_disk(path);
}

// Waits while the disk hangs. Sets errno if the access must fail.
static int refused(enum access access) {
    int64_t health = faults->health;
    if (health == SOUND || (health == FULL && access != GROWS)) return 0;
    __atomic_add_fetch(&faults->hits, 1, __ATOMIC_RELAXED);
    while (faults->health == HUNG) usleep(20000);
    if (health == HUNG) return 0;
    errno = health == FULL ? ENOSPC : EIO;
    return 1;
}

static void undo_path(char *path, const struct stat *about) {
    snprintf(path, PATH_MAX, "%sunsynced/%lu", home, (unsigned long)about->st_ino);
}

// An offset of -1 is the file's position. Raw system calls keep this out of the wrappers below.
static void remember(int file, off_t offset, size_t bytes) {
    struct stat about;
    char path[PATH_MAX];
    int flags = fcntl(file, F_GETFL);
    if ((flags & O_DSYNC) || fstat(file, &about) || !about.st_nlink) return;
    if (flags & O_APPEND) offset = about.st_size;
    if (offset < 0) offset = lseek(file, 0, SEEK_CUR);
    struct undo undo = {about.st_size, offset, 0};
    char *old = NULL;
    if (offset < about.st_size) {
        snprintf(path, sizeof path, "/proc/self/fd/%d", file);
        int readable = syscall(SYS_openat, AT_FDCWD, path, O_RDONLY);
        undo.old_bytes = syscall(SYS_pread64, readable, old = malloc(bytes), bytes, offset);
        if (undo.old_bytes < 0) abort();
        close(readable);
    }
    undo_path(path, &about);
    int log = syscall(SYS_openat, AT_FDCWD, path, O_WRONLY | O_CREAT | O_APPEND, 0600);
    syscall(SYS_writev, log, (struct iovec[]){{&undo, sizeof undo}, {old, undo.old_bytes}}, 2);
    close(log);
    free(old);
}

// Called before `name` is made. One that exists stays, since it would survive with either its old file or its new.
static void remember_name(const char *name) {
    struct stat about;
    char path[PATH_MAX];
    snprintf(path, sizeof path, "%.*s", (int)(strrchr(name, '/') - name), name);
    if (!access(name, F_OK) || stat(path, &about)) return;
    undo_path(path, &about);
    int log = syscall(SYS_openat, AT_FDCWD, path, O_WRONLY | O_CREAT | O_APPEND, 0600);
    syscall(SYS_write, log, name, strlen(name) + 1);
    close(log);
}

static int made_durable(int file) {
    struct stat about;
    char path[PATH_MAX];
    if (fstat(file, &about)) return -1;
    undo_path(path, &about);
    pthread_mutex_lock(&undo_lock);
    syscall(SYS_unlinkat, AT_FDCWD, path, 0);
    pthread_mutex_unlock(&undo_lock);
    return 0;
}

#define WRITE(call, offset, bytes) \
    if (!file_on_disk(file)) return call; \
    if (refused(GROWS)) return -1; \
    pthread_mutex_lock(&undo_lock); \
    remember(file, offset, bytes); \
    ssize_t written = call; \
    pthread_mutex_unlock(&undo_lock); \
    return written

ssize_t write(int file, const void *from, size_t bytes) { WRITE(REAL(write)(file, from, bytes), -1, bytes); }

ssize_t pwrite64(int file, const void *from, size_t bytes, off_t offset) {
    WRITE(REAL(pwrite64)(file, from, bytes, offset), offset, bytes);
}

ssize_t writev(int file, const struct iovec *parts, int count) {
    size_t bytes = 0;
    for (int i = 0; i < count; i++) bytes += parts[i].iov_len;
    WRITE(REAL(writev)(file, parts, count), -1, bytes);
}

ssize_t read(int file, void *to, size_t bytes) {
    return file_on_disk(file) && refused(READS) ? -1 : REAL(read)(file, to, bytes);
}

ssize_t pread64(int file, void *to, size_t bytes, off_t offset) {
    return file_on_disk(file) && refused(READS) ? -1 : REAL(pread64)(file, to, bytes, offset);
}

int fsync(int file) {
    if (!file_on_disk(file)) return REAL(fsync)(file);
    usleep(SYNC_MICROSECONDS);
    return refused(CHANGES) ? -1 : made_durable(file);
}

int fdatasync(int file) { return fsync(file); }

// A change of length cannot be undone, so it counts as a sync.
int ftruncate64(int file, off_t bytes) {
    return file_on_disk(file) && fsync(file) ? -1 : REAL(ftruncate64)(file, bytes);
}

int open64(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    int mode = va_arg(rest, int);
    va_end(rest);
    if (!path_on_disk(path)) return REAL(open64)(path, flags, mode);
    if (refused((flags & O_CREAT) && access(path, F_OK) ? GROWS : READS)) return -1;
    if (flags & O_CREAT) remember_name(path);
    int file = REAL(open64)(path, flags, mode);
    if (file >= 0 && (flags & O_TRUNC)) made_durable(file);
    return file;
}

#define NAME(call, path, kind) \
    if (!path_on_disk(path)) return call; \
    if (refused(access(path, F_OK) ? kind : READS)) return -1; \
    remember_name(path); \
    return call

int mkdir(const char *path, mode_t mode) { NAME(REAL(mkdir)(path, mode), path, GROWS); }

int rename(const char *from, const char *to) { NAME(REAL(rename)(from, to), to, CHANGES); }

int linkat(int from_dir, const char *from, int to_dir, const char *to, int flags) {
    NAME(REAL(linkat)(from_dir, from, to_dir, to, flags), to, GROWS);
}

int unlink(const char *path) { return path_on_disk(path) && refused(CHANGES) ? -1 : REAL(unlink)(path); }

int clock_gettime(clockid_t clock, struct timespec *time) {
    // An allocator may read the clock before `dlsym` is safe to call.
    if (!faults) return syscall(SYS_clock_gettime, clock, time);
    int failed = REAL(clock_gettime)(clock, time);
    if (!failed && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) time->tv_sec += faults->clock_offset_s;
    return failed;
}
