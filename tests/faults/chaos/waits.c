// libfaketime moves the date, and the deadlines of POSIX's waits with it, but misses C11's wait, which librdkafka uses.
// With the date an hour ahead, every such wait would last an hour, as it does under no real clock. This makes it POSIX's.
#include <errno.h>
#include <pthread.h>
#include <threads.h>

int cnd_timedwait(cnd_t *condition, mtx_t *mutex, const struct timespec *deadline) {
    int error = pthread_cond_timedwait((pthread_cond_t *)condition, (pthread_mutex_t *)mutex, deadline);
    return error == 0 ? thrd_success : error == ETIMEDOUT ? thrd_timedout : thrd_error;
}
