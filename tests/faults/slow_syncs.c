// A saturated disk: all processes' syncs take turns, and each lasts a millisecond for each byte of the file SYNC_DELAY.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdlib.h>
#include <sys/file.h>
#include <unistd.h>

int fsync(int file) {
    int turn = open(getenv("SYNC_DELAY"), O_RDONLY | O_CLOEXEC);
    flock(turn, LOCK_EX);
    usleep(1000 * lseek(turn, 0, SEEK_END));
    flock(turn, LOCK_UN);
    return close(turn);
}

int fdatasync(int file) { return fsync(file); }
