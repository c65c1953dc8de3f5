// While the folder that NO_THREADS names has a file `no-threads`, no thread can be started, as at a limit on processes.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int pthread_create(pthread_t *thread, const pthread_attr_t *options, void *(*run)(void *), void *argument) {
    char flag[4096];
    snprintf(flag, sizeof flag, "%s/no-threads", getenv("NO_THREADS"));
    if (access(flag, F_OK) == 0) return EAGAIN;
    __typeof__(pthread_create) *real = dlsym(RTLD_NEXT, "pthread_create");
    return real(thread, options, run, argument);
}
