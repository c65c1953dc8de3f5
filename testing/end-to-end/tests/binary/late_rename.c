// Plays Spark at the worst time. Just before a join links the file $VERSION, `$FOLDER/draft` becomes
// $DRAFT. That is renamed to $VERSION once the join has looked for it twice.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

// The link itself is a raw system call. A sync of the new file comes right before it.
int fsync(int file) {
    char path[4096], start[16] = {0};
    snprintf(path, sizeof path, "/proc/self/fd/%d", file);
    int again = open(path, O_RDONLY | O_CLOEXEC);
    int is_commit = read(again, start, sizeof start) > 2 && strncmp(start, "{\"", 2) == 0;
    close(again);
    char name[4096] = {0};
    int is_new = readlink(path, name, sizeof name - 1) > 0 && strstr(name, "/out/");
    snprintf(path, sizeof path, "%s/draft", getenv("FOLDER"));
    if (is_commit && is_new) rename(path, getenv("DRAFT"));
    return syscall(SYS_fsync, file);
}

char *realpath(const char *path, char *real) {
    static _Atomic int looks;
    int is_draft = strcmp(basename(path), basename(getenv("DRAFT"))) == 0;
    if (is_draft && ++looks == 2) rename(getenv("DRAFT"), getenv("VERSION"));
    return ((char *(*)(const char *, char *))dlsym(RTLD_NEXT, "realpath"))(path, real);
}
