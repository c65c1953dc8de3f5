// Preloaded into nodes, to give each a disk and a wall clock that a rig controls, with no privileges.
//
// A node started with `--data HOME/data` maps two control files into its memory. Either may be absent.
//
// HOME/meter is a `struct meter`. The node counts its file calls there, and makes each call wait for as long as a
// device of the given speed would need for it if there were no page cache.
//
// HOME/faults is a `struct faults`, which makes the files under HOME fail or hang, and moves the wall clock.
// With that file, the node also keeps an undo log, so that the audit can imitate a power loss.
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

enum health { SOUND, FULL, FAILING, HUNG, SCRATCH_READS_HUNG, FAILING_BEHIND_CACHE };
enum access { READS, GROWS, CHANGES };
struct faults { int64_t health, clock_offset_s, hits; };
struct meter {
    // The rig writes these. Zero means no limit.
    double operations_per_second, bytes_per_second, latency_seconds;
    uint64_t reads, read_bytes, writes, written_bytes, syncs, operations;
    // When each of the two limits will have paid for all the calls so far, on the monotonic clock.
    int64_t operations_paid_at_ns, bytes_paid_at_ns;
};
struct undo { int64_t file_bytes, offset, old_bytes; };

// With an instant sync, no power loss would ever fall between a write and its sync.
enum { SYNC_MICROSECONDS = 4000 };

// The kernel splits a larger request into several.
enum { OPERATION_BYTES_MAX = 1 << 20 };

static volatile struct faults *faults;
static volatile struct meter *meter;
static dev_t home_device;
static int has_started;
static char home[PATH_MAX / 2];
static pthread_mutex_t undo_lock = PTHREAD_MUTEX_INITIALIZER;

#define REAL(name) ({ static __typeof__(name) *real; if (!real) real = dlsym(RTLD_NEXT, #name); real; })

static void *map_control_file(const char *name, size_t bytes) {
    char path[PATH_MAX];
    snprintf(path, sizeof path, "%s%s", home, name);
    int file = open(path, O_RDWR);
    if (file < 0) return NULL;
    struct stat about;
    void *memory = mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    if (memory == MAP_FAILED || fstat(file, &about)) abort();
    home_device = about.st_dev;
    close(file);
    return memory;
}

__attribute__((constructor)) static void find_home(int argc, char **argv) {
    for (int i = 1; i + 1 < argc; i++) {
        char *name = strrchr(argv[i + 1], '/');
        if (strcmp(argv[i], "--data") || !name) continue;
        snprintf(home, sizeof home, "%.*s", (int)(name + 1 - argv[i + 1]), argv[i + 1]);
        faults = map_control_file("faults", sizeof *faults);
        meter = map_control_file("meter", sizeof *meter);
    }
    has_started = 1;
}

#define ADD(counter, amount) __atomic_add_fetch(&meter->counter, amount, __ATOMIC_RELAXED)

// The device tells the node's files from sockets and from /proc. That is much cheaper than looking up a path.
static int is_metered(int file) {
    struct stat about;
    return meter && file > STDERR_FILENO && !fstat(file, &about) && about.st_dev == home_device;
}

// Queues `amount` behind the earlier calls, and returns when it will have been paid for.
static int64_t enqueue(volatile int64_t *paid_at_ns, int64_t now_ns, double amount, double per_second) {
    if (per_second <= 0) return now_ns;
    int64_t before = *paid_at_ns, after;
    do after = (before > now_ns ? before : now_ns) + (int64_t)(1e9 * amount / per_second);
    while (!__atomic_compare_exchange_n(paid_at_ns, &before, after, 0, __ATOMIC_RELAXED, __ATOMIC_RELAXED));
    return after;
}

// Blocks the calling thread until both limits have paid for one call, and its latency has passed.
static void wait_for_device(size_t bytes) {
    uint64_t operations = bytes ? (bytes + OPERATION_BYTES_MAX - 1) / OPERATION_BYTES_MAX : 1;
    ADD(operations, operations);
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    int64_t now_ns = time.tv_sec * 1000000000LL + time.tv_nsec;
    int64_t done_ns = now_ns + (int64_t)(1e9 * meter->latency_seconds);
    int64_t operations_ns = enqueue(&meter->operations_paid_at_ns, now_ns, operations, meter->operations_per_second);
    int64_t bytes_ns = enqueue(&meter->bytes_paid_at_ns, now_ns, bytes, meter->bytes_per_second);
    if (operations_ns > done_ns) done_ns = operations_ns;
    if (bytes_ns > done_ns) done_ns = bytes_ns;
    time = (struct timespec){done_ns / 1000000000, done_ns % 1000000000};
    while (done_ns > now_ns && clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &time, NULL) == EINTR) {}
}

// These two are given what a call returned, and return it. A call that moved no bytes does not reach a device.
static ssize_t metered_read(int file, ssize_t bytes) {
    if (bytes <= 0 || !is_metered(file)) return bytes;
    ADD(reads, 1);
    ADD(read_bytes, bytes);
    wait_for_device(bytes);
    return bytes;
}

static ssize_t metered_write(int file, ssize_t bytes) {
    if (bytes <= 0 || !is_metered(file)) return bytes;
    ADD(writes, 1);
    ADD(written_bytes, bytes);
    wait_for_device(bytes);
    return bytes;
}

static int path_on_disk(const char *path) { return faults && !strncmp(path, home, strlen(home)); }

// Whether the file is on the disk, and its path there has `part` in it.
static int file_has_path(int file, const char *part) {
    struct stat about;
    if (!faults || fstat(file, &about) || !(S_ISREG(about.st_mode) || S_ISDIR(about.st_mode))) return 0;
    char link[32], path[PATH_MAX] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    return readlink(link, path, sizeof path - 1) > 0 && path_on_disk(path) && strstr(path, part);
}

static int file_on_disk(int file) { return file_has_path(file, ""); }

// Waits while the disk hangs. Sets errno if the access must fail.
static int refused(enum access access) {
    int64_t health = faults->health;
    if (health == SOUND || health == SCRATCH_READS_HUNG || (health == FULL && access != GROWS)) return 0;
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
        if (readable < 0) return;  // The node is out of descriptors, so this write will not be undone.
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
    if (!file_on_disk(file)) return metered_write(file, call); \
    if (refused(GROWS)) return -1; \
    pthread_mutex_lock(&undo_lock); \
    remember(file, offset, bytes); \
    ssize_t written = call; \
    pthread_mutex_unlock(&undo_lock); \
    return metered_write(file, written)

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
    return file_on_disk(file) && refused(READS) ? -1 : metered_read(file, REAL(read)(file, to, bytes));
}

ssize_t readv(int file, const struct iovec *parts, int count) {
    return file_on_disk(file) && refused(READS) ? -1 : metered_read(file, REAL(readv)(file, parts, count));
}

ssize_t copy_file_range(int from, off64_t *from_offset, int to, off64_t *to_offset, size_t bytes, unsigned flags) {
    return metered_write(to, metered_read(from, REAL(copy_file_range)(from, from_offset, to, to_offset, bytes, flags)));
}

ssize_t pread64(int file, void *to, size_t bytes, off_t offset) {
    while (faults && faults->health == SCRATCH_READS_HUNG && file_has_path(file, "/scratch/")) usleep(20000);
    return file_on_disk(file) && refused(READS) ? -1 : metered_read(file, REAL(pread64)(file, to, bytes, offset));
}

// With an undo log, a sync only deletes the log, since no real power loss has to be survived.
static int sync_file(int file, int real_sync(int)) {
    if (is_metered(file)) {
        ADD(syncs, 1);
        wait_for_device(0);
    }
    if (!file_on_disk(file)) return real_sync(file);
    usleep(SYNC_MICROSECONDS);
    return refused(CHANGES) ? -1 : made_durable(file);
}

int fsync(int file) { return sync_file(file, REAL(fsync)); }

int fdatasync(int file) { return sync_file(file, REAL(fdatasync)); }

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
    if (faults->health != FAILING_BEHIND_CACHE && refused((flags & O_CREAT) && access(path, F_OK) ? GROWS : READS)) return -1;
    if (flags & O_CREAT) remember_name(path);
    int file = REAL(open64)(path, flags, mode);
    if (file >= 0 && (flags & O_TRUNC)) made_durable(file);
    return file;
}

#define NAME(call, path, kind) \
    if (!path_on_disk(path)) return call; \
    if (faults->health != FAILING_BEHIND_CACHE && refused(access(path, F_OK) ? kind : READS)) return -1; \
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
    if (!has_started) return syscall(SYS_clock_gettime, clock, time);
    int failed = REAL(clock_gettime)(clock, time);
    if (faults && !failed && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) time->tv_sec += faults->clock_offset_s;
    return failed;
}
