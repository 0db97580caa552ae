/* Compiles the loops once for each instruction set, and chooses the best that the CPU has. */

#include <fenv.h>

#include "_loops.h"

#define COMPILE(NAME, ...)                                                                         \
    __attribute__((noinline, __VA_ARGS__)) static uint64_t fold_##NAME(const struct fold *job) {   \
        return fold(job);                                                                          \
    }                                                                                              \
    __attribute__((noinline, __VA_ARGS__)) static uint64_t checksum_##NAME(                        \
        const char *data, size_t size, uint64_t offset) {                                          \
        return checksum(data, size, offset);                                                       \
    }                                                                                              \
    __attribute__((noinline, __VA_ARGS__)) static struct scan scan_##NAME(                         \
        const char *data, size_t size, uint64_t offset, uint64_t signs, uint64_t fractions) {      \
        return scan(data, size, offset, signs, fractions);                                         \
    }

COMPILE(baseline)
#ifdef __x86_64__
COMPILE(avx2, target("avx2"))
COMPILE(avx512, target("avx512f,avx512dq,avx512bw,avx512vl"))
#endif

static struct level {
    uint64_t (*fold)(const struct fold *);
    uint64_t (*checksum)(const char *, size_t, uint64_t);
    struct scan (*scan)(const char *, size_t, uint64_t, uint64_t, uint64_t);
} level;

static const char *choose_level(long highest) {
#ifdef __x86_64__
    if (highest >= 2 && __builtin_cpu_supports("avx512dq") && __builtin_cpu_supports("avx512bw") &&
        __builtin_cpu_supports("avx512vl")) {
        level = (struct level){fold_avx512, checksum_avx512, scan_avx512};
        return "avx512";
    }
    if (highest >= 1 && __builtin_cpu_supports("avx2")) {
        level = (struct level){fold_avx2, checksum_avx2, scan_avx2};
        return "avx2";
    }
#endif
    level = (struct level){fold_baseline, checksum_baseline, scan_baseline};
    return "baseline";
}

static uint64_t fold_exactly(const struct fold *job) {
    fenv_t callers; /* Any import may have turned on flush-to-zero. */
    fegetenv(&callers);
    fesetenv(FE_DFL_ENV);
    uint64_t sum = level.fold(job);
    fesetenv(&callers);
    return sum;
}
