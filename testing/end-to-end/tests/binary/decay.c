// Flips a bit in whatever is read from the middle of a marked file, whose times and size stay as they are.
//
// Markers are entries of the folder DECAY_MARKERS, named after the file's inode and its time of modification.
// With `rotten-` every read is wrong. With `cached-` only one past the page cache is, which still has the right bytes.
// While `spoil` exists, the first stored file of each name gets the second kind as it is named.
#define _GNU_SOURCE
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static char *marker_of(char *marker, const char *kind, const struct stat *about) {
    snprintf(marker, PATH_MAX, "%s/%s-%lu-%ld", getenv("DECAY_MARKERS"), kind, about->st_ino, about->st_mtim.tv_nsec);
    return marker;
}

int rename(const char *from, const char *to) {
    char marker[PATH_MAX];
    struct stat about;
    if (strstr(to, "/store/") && strstr(to, ".parquet") && !stat(from, &about)) {
        snprintf(marker, sizeof marker, "%s/spoil/%s", getenv("DECAY_MARKERS"), strrchr(to, '/') + 1);
        if (!mkdir(marker, 0700) && mkdir(marker_of(marker, "cached", &about), 0700)) abort();
    }
    return renameat(AT_FDCWD, from, AT_FDCWD, to);
}

ssize_t pread64(int file, void *to, size_t count, off_t offset) {
    ssize_t bytes = syscall(SYS_pread64, file, to, count, offset);
    struct stat about;
    char marker[PATH_MAX];
    if (bytes <= 0 || fstat(file, &about) || !S_ISREG(about.st_mode)) return bytes;
    off_t middle = about.st_size / 2 - offset;
    if (middle < 0 || middle >= bytes) return bytes;
    int is_direct = fcntl(file, F_GETFL) & O_DIRECT;
    if (!access(marker_of(marker, "rotten", &about), F_OK) || (is_direct && !access(marker_of(marker, "cached", &about), F_OK)))
        ((char *)to)[middle] ^= 1;
    // A reading that ends late lets the copies that it has already found bad be made again meanwhile.
    snprintf(marker, sizeof marker, "%s/spoil", getenv("DECAY_MARKERS"));
    if (is_direct && !access(marker, F_OK) && !mkdir(strcat(marker, "-is-late"), 0700)) sleep(5);
    return bytes;
}
