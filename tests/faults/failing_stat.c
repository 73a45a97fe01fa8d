// While the file named by FAILING exists, a stat fails with EIO if its path has that file's text in it, and is no folder.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_failing(const char *path) {
    char text[256] = {0};
    int file = open(getenv("FAILING"), O_RDONLY | O_CLOEXEC);
    if (file < 0) return 0;
    int length = read(file, text, sizeof text - 1);
    close(file);
    return length > 0 && path && strstr(path, text);
}

int statx(int folder, const char *path, int flags, unsigned mask, struct statx *found) {
    int fails = is_failing(path), result = syscall(SYS_statx, folder, path, flags, mask, found);
    if (!fails || (result == 0 && S_ISDIR(found->stx_mode))) return result;
    errno = EIO;
    return -1;
}
