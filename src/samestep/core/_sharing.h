/* Sharing one long fold among threads that have offered to help. It changes no bit, since the
 * pieces are whole blocks and their checksums add up.
 *
 * Python threads that each take a piece begin about 90 microseconds apart, as they pass the GIL
 * along. Helpers never need it, so pieces can be small, and a slow core holds nobody up.
 * No thread is started here: a process that lends none folds alone.
 */

#include <pthread.h>

enum { PIECE = 32 * BLOCK, SHARED_PIECES = 4 };

struct shared {
    const struct fold *job;
    uint64_t (*run)(const struct fold *);
    size_t claimed, finished; /* In elements. */
    uint64_t sum;
    pthread_cond_t ended;
    struct shared *next;
};

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t offered = PTHREAD_COND_INITIALIZER;
static struct shared *unclaimed; /* The folds that have pieces left, oldest first. */
static _Atomic int helpers;

/* The lock is held before and after. */
static void fold_piece(struct shared *whole) {
    struct fold piece = *whole->job;
    piece.first = whole->claimed;
    if (piece.length - piece.first > PIECE) piece.length = piece.first + PIECE;
    whole->claimed = piece.length;
    if (whole->claimed == whole->job->length) unclaimed = whole->next;
    pthread_mutex_unlock(&lock);
    uint64_t sum = whole->run(&piece);
    pthread_mutex_lock(&lock);
    whole->sum += sum;
    whole->finished += piece.length - piece.first;
    if (whole->finished == whole->job->length) pthread_cond_signal(&whole->ended);
}

static void help_for_ever(void) {
    pthread_mutex_lock(&lock);
    helpers++;
    for (;;) {
        while (unclaimed) fold_piece(unclaimed);
        pthread_cond_wait(&offered, &lock);
    }
}

static uint64_t share(const struct fold *job, uint64_t (*run)(const struct fold *)) {
    if (!helpers || job->length < SHARED_PIECES * PIECE) return run(job);
    struct shared whole = {.job = job, .run = run, .ended = PTHREAD_COND_INITIALIZER};
    pthread_mutex_lock(&lock);
    struct shared **last = &unclaimed;
    while (*last) last = &(*last)->next;
    *last = &whole;
    pthread_mutex_unlock(&lock);
    pthread_cond_broadcast(&offered);
    pthread_mutex_lock(&lock);
    while (unclaimed == &whole) fold_piece(&whole);
    while (whole.finished < job->length) pthread_cond_wait(&whole.ended, &lock);
    pthread_mutex_unlock(&lock);
    pthread_cond_destroy(&whole.ended);
    return whole.sum;
}
