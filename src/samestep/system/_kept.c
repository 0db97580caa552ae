/* Stands in front of libc in a worker, and serves large aligned blocks from pages that it keeps.
 *
 * torch takes every tensor from posix_memalign, which maps fresh pages for a large one. Only a thread
 * that has asked for it is served here, and what does not fit goes to libc. Small blocks stay out, so
 * that they cannot split the stretch. It is preloaded, like _opens.c. See journal/large-step.md.
 */

#define _GNU_SOURCE
#include <dlfcn.h>
#include <malloc.h>
#include <pthread.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>

enum { PAGE = 4096, LEAST = 1 << 20, MOST_BLOCKS = 1024 };

static char *stretch;
static _Atomic size_t stretch_size; /* It is set once, after `stretch`. */
static struct block {
    size_t start, stop;
} blocks[MOST_BLOCKS]; /* Those in use, in order. */
static size_t count;
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static _Thread_local bool is_served;

/* The next library's function of this name. It is NULL within dlsym, which may itself call free. */
#define NEXT(name) ({ static void *_Atomic found; (__typeof__(&name))(found ? found : find(&found, #name)); })

static void *find(void *_Atomic *found, const char *name) {
    static _Thread_local volatile bool is_finding;
    if (is_finding) return NULL;
    is_finding = true;
    void *function = *found = dlsym(RTLD_NEXT, name);
    is_finding = false;
    return function;
}

static void lock(void) { pthread_mutex_lock(&mutex); }
static void unlock(void) { pthread_mutex_unlock(&mutex); }

/* Only the first size counts. A page takes memory once a block has used it. */
void samestep_keep(size_t size) {
    lock();
    char *mapped = MAP_FAILED;
    if (!stretch_size) mapped = mmap(NULL, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (mapped != MAP_FAILED) stretch = mapped, stretch_size = size;
    unlock();
    if (mapped != MAP_FAILED) pthread_atfork(lock, unlock, unlock);
}

/* Returns whether this thread was served until now. */
bool samestep_serve(bool is_on) {
    bool was_on = is_served;
    is_served = is_on;
    return was_on;
}

static bool is_kept(const void *address) {
    size_t size = stretch_size;
    return size && (uintptr_t)address - (uintptr_t)stretch < size;
}

/* The lowest gap that fits, so that as few pages as possible are ever touched. */
static void *take(size_t size) {
    size_t at = 0, start = 0;
    lock();
    while (at < count && blocks[at].start - start < size) start = blocks[at++].stop;
    bool fits = count < MOST_BLOCKS && start + size <= stretch_size;
    if (fits) {
        memmove(blocks + at + 1, blocks + at, (count++ - at) * sizeof *blocks);
        blocks[at] = (struct block){start, start + size};
    }
    unlock();
    return fits ? stretch + start : NULL;
}

/* Returns the size of a block that is in use, and perhaps ends that use. */
static size_t look_up(const char *address, bool frees) {
    size_t at = 0;
    lock();
    while (at < count && stretch + blocks[at].start != address) at++;
    if (at == count) abort(); /* As libc does for a block that is freed twice. */
    size_t size = blocks[at].stop - blocks[at].start;
    if (frees) memmove(blocks + at, blocks + at + 1, (--count - at) * sizeof *blocks);
    unlock();
    return size;
}

int posix_memalign(void **out, size_t alignment, size_t size) {
    bool suits = size >= LEAST && size <= stretch_size && alignment >= sizeof(void *) && PAGE % alignment == 0;
    void *block = suits && is_served ? take((size + PAGE - 1) / PAGE * PAGE) : NULL;
    if (!block) return NEXT(posix_memalign)(out, alignment, size);
    *out = block;
    return 0;
}

void free(void *block) {
    void (*next)(void *) = NEXT(free);
    if (is_kept(block)) look_up(block, true);
    else if (next) next(block);
}

size_t malloc_usable_size(void *block) {
    return is_kept(block) ? look_up(block, false) : NEXT(malloc_usable_size)(block);
}

void *realloc(void *block, size_t size) {
    if (!is_kept(block)) return NEXT(realloc)(block, size);
    size_t old_size = look_up(block, false);
    void *moved = malloc(size);
    if (!moved) return NULL;
    memcpy(moved, block, size < old_size ? size : old_size);
    look_up(block, true);
    return moved;
}
