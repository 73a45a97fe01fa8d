// Once the file named by HAS_SLEPT exists, the time since boot is 70 minutes on, as after a suspend. The monotonic clock is not.
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (result == 0 && clock == CLOCK_BOOTTIME && access(getenv("HAS_SLEPT"), F_OK) == 0) time->tv_sec += 70 * 60;
    return result;
}
