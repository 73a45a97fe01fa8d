// While the file named by FAILING exists, a stat fails with EIO if its path has that file's text in it, and is no folder.
// If the text starts with a plus sign, the rest of it is looked for, and folders fail too.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_failing(const char *path, int is_folder) {
    char text[256] = {0};
    int file = open(getenv("FAILING"), O_RDONLY | O_CLOEXEC);
    if (file < 0) return 0;
    int length = read(file, text, sizeof text - 1);
    close(file);
    int takes_folders = text[0] == '+';
    return length > 0 && path && (takes_folders || !is_folder) && strstr(path, text + takes_folders);
}

int statx(int folder, const char *path, int flags, unsigned mask, struct statx *found) {
    int result = syscall(SYS_statx, folder, path, flags, mask, found), error = errno;
    int fails = is_failing(path, result == 0 && S_ISDIR(found->stx_mode));
    errno = fails ? EIO : error;
    return fails ? -1 : result;
}
