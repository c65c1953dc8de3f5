// Flips a bit in whatever is read from the middle of a marked file. The file itself, its times and its
// size stay as they are, so only reading it shows the fault. A copy that is made in its place is sound.
//
// A marker is an entry of the folder MISREAD_MARKERS, named after the file's inode and its time of
// modification. The second copy of each stored file is marked as it gets its name, which is after its sync.
#define _GNU_SOURCE
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static char *marker_of(char *marker, const struct stat *about) {
    snprintf(marker, PATH_MAX, "%s/misread-%lu-%ld", getenv("MISREAD_MARKERS"), about->st_ino, about->st_mtim.tv_nsec);
    return marker;
}

static int is_first(const char *kind, const char *name) {
    char marker[PATH_MAX];
    snprintf(marker, sizeof marker, "%s/%s-%s.marker", getenv("MISREAD_MARKERS"), kind, name);
    return mkdir(marker, 0700) == 0;
}

int rename(const char *from, const char *to) {
    if (strstr(to, "/store/") && strstr(to, ".parquet")) {
        const char *name = strrchr(to, '/') + 1;
        if (!is_first("first", name) && is_first("second", name)) {
            struct stat about;
            char marker[PATH_MAX];
            if (stat(from, &about) || mkdir(marker_of(marker, &about), 0700)) abort();
        }
    }
    return renameat(AT_FDCWD, from, AT_FDCWD, to);
}

// An offset of -1 stands for a read that has ended at the file's position.
static ssize_t misread(int file, char *read, ssize_t bytes, off_t offset) {
    struct stat about;
    char marker[PATH_MAX];
    if (bytes <= 0 || fstat(file, &about) || !S_ISREG(about.st_mode)) return bytes;
    off_t middle = about.st_size / 2 - (offset < 0 ? lseek(file, 0, SEEK_CUR) - bytes : offset);
    if (middle >= 0 && middle < bytes && !access(marker_of(marker, &about), F_OK)) read[middle] ^= 1;
    return bytes;
}

ssize_t read(int file, void *to, size_t bytes) { return misread(file, to, syscall(SYS_read, file, to, bytes), -1); }

ssize_t pread64(int file, void *to, size_t bytes, off_t offset) {
    return misread(file, to, syscall(SYS_pread64, file, to, bytes, offset), offset);
}
