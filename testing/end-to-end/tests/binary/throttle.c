// Preloaded into workers. Throttles the threads that scan and join, and no others, by the files in
// $THROTTLE: with `slow` they run for a small part of the time, and with `hung` not at all.
// A thread that is stopped by `hung` may hold a lock, and so stop its whole worker. `gated` stops a
// new thread before it does anything, so the rest of a worker that was idle goes on as usual.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

static char slow[4096], hung[4096], gated[4096];
static __thread timer_t timer;

static void let_run(void) {
    timer_settime(timer, 0, &(struct itimerspec){.it_value.tv_nsec = 1000000}, NULL);
}

static void hold(int signal) {
    int saved = errno;
    if (access(slow, F_OK) == 0) usleep(50000);
    while (access(hung, F_OK) == 0 || access(gated, F_OK) == 0) usleep(50000);
    let_run();
    errno = saved;
}

__attribute__((constructor)) static void install(void) {
    snprintf(slow, sizeof slow, "%s/slow", getenv("THROTTLE"));
    snprintf(hung, sizeof hung, "%s/hung", getenv("THROTTLE"));
    snprintf(gated, sizeof gated, "%s/gated", getenv("THROTTLE"));
    sigaction(SIGRTMIN, &(struct sigaction){.sa_handler = hold, .sa_flags = SA_RESTART}, NULL);
}

// A thread names itself as it starts.
int pthread_setname_np(pthread_t thread, const char *name) {
    if (strcmp(name, "compute") == 0) {
        while (access(gated, F_OK) == 0) usleep(50000);
        struct sigevent event = {.sigev_notify = SIGEV_THREAD_ID, .sigev_signo = SIGRTMIN};
        event._sigev_un._tid = gettid();
        if (timer_create(CLOCK_MONOTONIC, &event, &timer) != 0) abort();
        let_run();
    }
    return ((int (*)(pthread_t, const char *))dlsym(RTLD_NEXT, "pthread_setname_np"))(thread, name);
}
