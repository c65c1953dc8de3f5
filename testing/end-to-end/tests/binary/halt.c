// Stops a node as it logs the text in the file `$HALT/halt`, and creates `$HALT/halted`.
#define _GNU_SOURCE
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int open_flag(const char *name, int flags) {
    char path[4096];
    snprintf(path, sizeof path, "%s/%s", getenv("HALT"), name);
    return open(path, flags | O_CLOEXEC, 0600);
}

ssize_t write(int file, const void *bytes, size_t count) {
    int flag = file == STDERR_FILENO ? open_flag("halt", O_RDONLY) : -1;
    if (flag >= 0) {
        char text[256];
        ssize_t length = read(flag, text, sizeof text);
        close(flag);
        if (length > 0 && memmem(bytes, count, text, length)) {
            close(open_flag("halted", O_CREAT | O_WRONLY));
            raise(SIGSTOP);
        }
    }
    return syscall(SYS_write, file, bytes, count);
}
