// While the file named by IS_FAILING exists, a stat of a file below FAILING_FOLDER fails with EIO.
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

int statx(int folder, const char *path, int flags, unsigned mask, struct statx *found) {
    int result = syscall(SYS_statx, folder, path, flags, mask, found);
    if (result == 0 && S_ISREG(found->stx_mode) && strstr(path, getenv("FAILING_FOLDER")) &&
        access(getenv("IS_FAILING"), F_OK) == 0) {
        errno = EIO;
        return -1;
    }
    return result;
}
