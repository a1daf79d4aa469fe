/*
 * Preloaded into a node, this shifts its clocks by the seconds in the file that CLOCK_SHIFT names.
 * The first eight bytes are for its time of day, and the next eight for its monotonic clock.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

enum { TIME_OF_DAY, MONOTONIC };

static int (*real)(clockid_t, struct timespec *);
static int (*real_wait)(pthread_cond_t *, pthread_mutex_t *, const struct timespec *);
static volatile int64_t *shifts;

__attribute__((constructor)) static void begin(void) {
    int file = open(getenv("CLOCK_SHIFT"), O_RDONLY);
    shifts = mmap(NULL, 16, PROT_READ, MAP_SHARED, file, 0);
    if (shifts == MAP_FAILED) abort();
    close(file);
    real_wait = dlsym(RTLD_NEXT, "pthread_cond_timedwait");
    real = dlsym(RTLD_NEXT, "clock_gettime");
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    if (!real) begin();
    int which = clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE ? TIME_OF_DAY : clock == CLOCK_MONOTONIC ? MONOTONIC : -1;
    if (which < 0) return real(clock, time);
    /* A thread that was frozen in here must not add the new shift to the old time, or its clock would go back. */
    int64_t shift;
    int failed;
    do {
        shift = shifts[which];
        failed = real(clock, time);
    } while (shift != shifts[which]);
    if (!failed) time->tv_sec += shift;
    return failed;
}

/* The JVM waits until a moment of the monotonic clock, which the kernel does not shift. A time of day is a far larger number. */
int pthread_cond_timedwait(pthread_cond_t *condition, pthread_mutex_t *mutex, const struct timespec *until) {
    if (!real) begin();
    struct timespec unshifted = *until;
    if (unshifted.tv_sec < 1000000000) unshifted.tv_sec -= shifts[MONOTONIC];
    return real_wait(condition, mutex, &unshifted);
}
