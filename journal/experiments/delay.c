/* `delay MS` joins two new tap devices, t1 and t2, and holds each frame for that long.
 * It stands in for netem, which not every kernel has. See full_link.py. */

#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

struct frame {
    struct frame *next;
    double due_ms;
    int size;
    char data[];
};

static double delay_ms;
static int taps[2];

static double now_ms(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1e3 + time.tv_nsec * 1e-6;
}

static void *relay(void *side) {
    int from = taps[side != NULL], to = taps[side == NULL], size;
    struct frame *first = NULL, *last = NULL;
    char data[70000];
    for (;;) {
        double left_ms = first ? first->due_ms - now_ms() : 0;
        poll(&(struct pollfd){from, POLLIN}, 1, !first ? -1 : left_ms > 0 ? left_ms + 1 : 0);
        for (int i = 0; i < 64 && (size = read(from, data, sizeof data)) > 0; i++) {
            struct frame *frame = malloc(sizeof *frame + size);
            *frame = (struct frame){NULL, now_ms() + delay_ms, size};
            memcpy(frame->data, data, size);
            *(first ? &last->next : &first) = frame;
            last = frame;
        }
        for (struct frame *frame; (frame = first) && frame->due_ms <= now_ms(); free(frame)) {
            first = frame->next;
            if (write(to, frame->data, frame->size) < 0) continue; /* The device is not up yet. */
        }
    }
}

int main(int count, char **words) {
    delay_ms = atof(words[1]);
    for (int i = 0; i < 2; i++) {
        struct ifreq request = {.ifr_flags = IFF_TAP | IFF_NO_PI};
        strcpy(request.ifr_name, i ? "t2" : "t1");
        taps[i] = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
        if (ioctl(taps[i], TUNSETIFF, &request)) return perror("tun"), 1;
    }
    puts("up");
    fflush(stdout);
    pthread_t other;
    pthread_create(&other, NULL, relay, taps);
    relay(NULL);
}
