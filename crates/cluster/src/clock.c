// Shifts the wall clock of the process that preloads this. The offset, in seconds, is the target of the symbolic
// link $TENSORKEEL_CLOCK_OFFSET, so that it can be replaced atomically and read with one call.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

static int (*true_gettime)(clockid_t, struct timespec *);
static const char *offset_link;

__attribute__((constructor)) static void start(void) {
    true_gettime = dlsym(RTLD_NEXT, "clock_gettime");
    offset_link = getenv("TENSORKEEL_CLOCK_OFFSET");
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    if (!true_gettime) start();
    int result = true_gettime(clock, time);
    if (result == 0 && offset_link && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) {
        char offset[24] = {0};
        if (readlink(offset_link, offset, sizeof offset - 1) > 0) time->tv_sec += atoll(offset);
    }
    return result;
}
