// While a file HOLDS/NAME exists, a rename into a folder of that name creates HOLDS/NAME.waiting, and waits.
#define _GNU_SOURCE
#include <fcntl.h>
#include <libgen.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int rename(const char *from, const char *to) {
    char target[4096], hold[8192], waiting[8300];
    snprintf(target, sizeof target, "%s", to);
    snprintf(hold, sizeof hold, "%s/%s", getenv("HOLDS"), basename(dirname(target)));
    snprintf(waiting, sizeof waiting, "%s.waiting", hold);
    if (access(hold, F_OK) == 0) close(creat(waiting, 0600));
    while (access(hold, F_OK) == 0) usleep(1000);
    return renameat(AT_FDCWD, from, AT_FDCWD, to);
}
