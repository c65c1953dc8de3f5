// Makes every sync of the folder $UNSYNCABLE/box fail. If $UNSYNCABLE/trigger is a link, that is so
// only once it leads to a file.

#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int descriptor) {
    char path[4096];
    struct stat box, file;
    snprintf(path, sizeof path, "%s/trigger", getenv("UNSYNCABLE"));
    if (!lstat(path, &file) && access(path, F_OK)) return syscall(SYS_fsync, descriptor);
    snprintf(path, sizeof path, "%s/box", getenv("UNSYNCABLE"));
    if (!stat(path, &box) && !fstat(descriptor, &file) && box.st_dev == file.st_dev &&
        box.st_ino == file.st_ino) {
        errno = EIO;
        return -1;
    }
    return syscall(SYS_fsync, descriptor);
}
