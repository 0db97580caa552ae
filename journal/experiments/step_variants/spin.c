#include <poll.h>
#include <sched.h>
#include <time.h>

static long now_us(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1000000 + time.tv_nsec / 1000;
}

/* Returns when the descriptor is readable, or the time is up. */
void spin(int descriptor, int microseconds) {
    struct pollfd wanted = {descriptor, POLLIN, 0};
    long end = now_us() + microseconds;
    while (!poll(&wanted, 1, 0) && now_us() < end) sched_yield();
}
