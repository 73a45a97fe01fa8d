// If the file named by IS_SLOW exists, the next read of slow.parquet deletes it, and takes 1.2 s of processor time.
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static double thread_seconds(void) {
    struct timespec time;
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

ssize_t pread64(int file, void *buffer, size_t length, off64_t offset) {
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/slow.parquet") && unlink(getenv("IS_SLOW")) == 0)
        for (double until = thread_seconds() + 1.2; thread_seconds() < until;) {}
    return syscall(SYS_pread64, file, buffer, length, offset);
}
