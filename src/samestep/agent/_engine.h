/* What the data threads share: the reductions under way, the links, and the news for Python.
 *
 * One lock covers all bookkeeping. It is never held during a sum, a checksum, the cipher's work
 * or a socket's call. No thread ever takes the interpreter's lock.
 */

#include <errno.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>

#include "../core/reduce/_levels.h"
#include "../transport/_cipher.h"

enum { MAX_THREADS = 64, COPY = -1, NOBODY = -1 };

/* The rows of the tables that tables.py makes from a plan. Offsets and sizes are in bytes. */
struct route {
    int64_t offset, size; /* Of this chunk, within the result. */
    int64_t stripe, parent, has_leaves, sources, payload_size;
    int64_t first_child, children; /* After their places come each source's place and size. */
    int64_t first_fold, folds;
};
struct fold_row {
    int64_t offset, length, first_input, inputs; /* `length` counts elements. */
};
struct input_row {
    int64_t holder; /* One of this machine's contributions or, if negative, ~(a child's place). */
    int64_t offset, type, merges;
};

/* A chunk travels as two records: this, and a payload of `wire_size`, which is less if compressed. */
struct header {
    uint64_t view, step, key, index, sender, is_result, offset, size, wire_size, checksum;
};
enum { HEADER_RECORD_BYTES = sizeof(struct header) + TAG_BYTES };

struct buffer {
    struct buffer *next;
    uint64_t peer; /* The id of the agent that sent it. */
    struct header header;
    char data[];
};

/* One chunk of one reduction. */
struct chunk {
    struct task *task;
    const struct route *route;
    struct chunk *next;      /* In the queue of the threads that only add. */
    struct buffer *received; /* The children's payloads, or a result that came early. */
    struct buffer *compressed; /* The result as it goes to the children, if it has shrunk. */
    bool *arrived; /* By place, if the route has sources: whose payloads have come. */
    int64_t missing, passed_on; /* How many payloads are to come, and how many results have left. */
    uint64_t checksum;
    bool claimed, placed;
};

/* One reduction. Python keeps its memory alive until `users` has fallen to zero. */
struct task {
    struct task *next;
    PyObject *owner;
    uint64_t view, step, key, me, checksum;
    int64_t op, partial, result_type, divisor, stripes;
    size_t unfinished, users, chunk_count;
    int64_t unread; /* The chunks that have yet to read `own`. If it starts at 0, nobody asks. */
    int compresses;
    atomic_bool cancelled;
    const struct fold_row *folds;
    const struct input_row *inputs;
    const int64_t *children;
    char *result;
    const char **own;
    double *heard_at;
    struct sender **senders; /* By place, then by stripe. */
    struct chunk chunks[];
};

/* A chunk that waits for its turn on a link. */
struct parcel {
    struct parcel *next;
    struct chunk *chunk;
    bool is_result;
};

struct thread {
    struct engine *engine;
    int poll, alarm;
    atomic_bool alerted;
    struct sender *_Atomic senders;
    struct receiver *_Atomic receivers;
};

/* The sending end of a connection. It takes parcels before it has a socket. */
struct sender {
    bool incoming; /* False. This is how an event's pointer is told from a receiver's. */
    struct sender *next;
    struct thread *thread;
    uint64_t number;
    struct parcel *_Atomic first, *last;
    atomic_int socket;
    atomic_bool closing, abandoned;
    struct cipher cipher; /* It is set before `socket`. */
    /* Only the sender's thread uses the rest. */
    bool watched, blocked;
    char header[HEADER_RECORD_BYTES]; /* The records that are leaving, if there is a `payload`. */
    struct buffer *payload;
    size_t sent;
};

enum news_kind { DONE, RELEASED, DAMAGED, LOST, SPENT }; /* In the order of `News` in data_path.py. */

struct news {
    struct news *next;
    enum news_kind kind;
    struct task *task;
    uint64_t first, second, peer;
};

struct engine {
    pthread_mutex_t lock;
    pthread_cond_t queued;
    uint64_t view, step; /* Chunks of older attempts are dropped. */
    struct task *tasks;
    struct buffer *early; /* Chunks of reductions that have not been started here. */
    size_t room;          /* The bytes that those may yet take. */
    bool crowded;         /* Whether a receiver waits for room. */
    struct chunk *ready, *last_ready;
    struct news *news, *last_news;
    int bell;
    atomic_ulong moves;
    int thread_count;
    struct thread threads[MAX_THREADS];
};

#define LOCK(engine) pthread_mutex_lock(&(engine)->lock)
#define UNLOCK(engine) pthread_mutex_unlock(&(engine)->lock)
#define APPEND(first, last, item) ((first) ? ((last)->next = (item)) : ((first) = (item)), (last) = (item))
#define UNLINK(first, item)                                                       \
    do {                                                                          \
        __typeof__(item) before = (first);                                        \
        while (before != (item) && before->next != (item)) before = before->next; \
        if (before == (item)) (first) = (item)->next;                             \
        else before->next = (item)->next;                                         \
    } while (0)

/* A thread has nobody to report to, and an agent that ends is replaced like any other. */
static void *must(void *memory) {
    if (!memory) {
        fputs("samestep: too little memory for a reduction\n", stderr);
        _exit(1);
    }
    return memory;
}

/* It has room for a tag after `size` bytes. */
static struct buffer *new_buffer(size_t size) {
    struct buffer *buffer = must(malloc(sizeof *buffer + size + TAG_BYTES));
    buffer->next = NULL;
    return buffer;
}

/* Gives NULL if the payload is better sent as it is. */
static struct buffer *compress(const char *data, size_t size) {
    struct buffer *compressed = new_buffer(size + SLACK);
    compressed->header.wire_size = level.compress((uint8_t *)compressed->data, data, size);
    if (compressed->header.wire_size < size) return compressed;
    free(compressed);
    return NULL;
}

static void free_buffers(struct buffer *list) {
    for (struct buffer *next; list; list = next) {
        next = list->next;
        free(list);
    }
}

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec * 1e-9;
}

static void alert(struct thread *thread) {
    if (!atomic_exchange(&thread->alerted, true)) eventfd_write(thread->alarm, 1);
}

static void alert_receivers(struct engine *engine) {
    for (int i = 0; i < engine->thread_count; i++)
        if (engine->threads[i].receivers) alert(&engine->threads[i]);
}

/* The caller of these holds the lock. */
static void tell(struct engine *engine, struct news news) {
    struct news *copy = must(malloc(sizeof news));
    *copy = news;
    if (!engine->news) eventfd_write(engine->bell, 1);
    APPEND(engine->news, engine->last_news, copy);
}

static void release(struct engine *engine, struct task *task) {
    if (!--task->users) tell(engine, (struct news){.kind = RELEASED, .task = task});
}

static void note_read(struct engine *engine, struct task *task) {
    if (!--task->unread) tell(engine, (struct news){.kind = SPENT, .task = task});
}

static void give_room(struct engine *engine, size_t bytes) {
    engine->room += bytes;
    if (engine->crowded) alert_receivers(engine);
    engine->crowded = false;
}
