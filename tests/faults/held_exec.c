// While the file named by HOLD exists, a process that is about to run another program says so there, and waits.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdlib.h>
#include <unistd.h>

int execvp(const char *program, char *const words[]) {
    int file = open(getenv("HOLD"), O_WRONLY | O_CLOEXEC);
    if (file >= 0 && write(file, "held", 4) == 4) {
        while (access(getenv("HOLD"), F_OK) == 0) usleep(10000);
    }
    return execvpe(program, words, environ);
}
