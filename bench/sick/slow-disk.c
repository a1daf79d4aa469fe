// Preloaded into a worker. A read or write of a file under $SLOW_DIRECTORY first waits for as many milliseconds as the
// digits in the file $SLOW_FLAG say. They are read again during the wait, so that a hung disk can be mended.
#define _GNU_SOURCE
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { FLAG_BYTES = 16, STEP_MILLIS = 10 };

static const char *directory;
static const char *delay_millis = "0";

__attribute__((constructor)) static void map_flag(void) {
    directory = getenv("SLOW_DIRECTORY");
    int flag = open(getenv("SLOW_FLAG"), O_RDONLY);
    if (flag >= 0) {
        delay_millis = mmap(NULL, FLAG_BYTES, PROT_READ, MAP_SHARED, flag, 0);
        close(flag);
    }
}

static int is_on_the_disk(int file) {
    char link[32], path[PATH_MAX] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    return readlink(link, path, sizeof path - 1) > 0 && strncmp(path, directory, strlen(directory)) == 0;
}

static void wait_if_slow(int file) {
    if (atol(delay_millis) > 0 && is_on_the_disk(file)) {
        for (long waited = 0; waited < atol(delay_millis); waited += STEP_MILLIS) {
            usleep(STEP_MILLIS * 1000);
        }
    }
}

ssize_t pread64(int file, void *bytes, size_t count, off64_t position) {
    wait_if_slow(file);
    return syscall(SYS_pread64, file, bytes, count, position);
}

ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t position) {
    wait_if_slow(file);
    return syscall(SYS_pwrite64, file, bytes, count, position);
}
