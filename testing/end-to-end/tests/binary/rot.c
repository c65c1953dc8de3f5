// Flips a bit in the second copy of each stored file as it gets its name, and leaves its time of
// change alone. Markers in the folder ROT_MARKERS count the copies across all workers.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

static int is_first(const char *kind, const char *name) {
    char marker[4096];
    snprintf(marker, sizeof marker, "%s/%s-%s.marker", getenv("ROT_MARKERS"), kind, name);
    return mkdir(marker, 0700) == 0;
}

int rename(const char *from, const char *to) {
    if (strstr(to, "/store/") && strstr(to, ".parquet")) {
        const char *name = strrchr(to, '/') + 1;
        if (!is_first("sound", name) && is_first("rotten", name)) {
            struct stat before;
            int file = open(from, O_RDWR);
            if (fstat(file, &before) || pwrite(file, "rot", 3, 1) != 3) abort();
            futimens(file, (struct timespec[]){before.st_atim, before.st_mtim});
            close(file);
        }
    }
    return renameat(AT_FDCWD, from, AT_FDCWD, to);
}
