/* Compiles the loops once for each instruction set, and chooses the best that the CPU has. */

#include <fenv.h>

#include "_loops.h"

#include "_compression.h"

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
    }                                                                                              \
    __attribute__((noinline, __VA_ARGS__)) static size_t compress_##NAME(                          \
        uint8_t *out, const char *data, size_t size) {                                             \
        return compress_runs(out, data, size);                                                     \
    }                                                                                              \
    __attribute__((noinline, __VA_ARGS__)) static void expand_##NAME(                              \
        char *out, size_t size, const uint8_t *in, size_t wire_size) {                             \
        expand_runs(out, size, in, wire_size);                                                     \
    }
#define LEVEL(NAME) (struct level){fold_##NAME, checksum_##NAME, scan_##NAME, compress_##NAME, expand_##NAME}

COMPILE(baseline)
#ifdef __x86_64__
COMPILE(avx2, target("avx2"))
COMPILE(avx512, target("avx512f,avx512dq,avx512bw,avx512vl"))
#endif

static struct level {
    uint64_t (*fold)(const struct fold *);
    uint64_t (*checksum)(const char *, size_t, uint64_t);
    struct scan (*scan)(const char *, size_t, uint64_t, uint64_t, uint64_t);
    size_t (*compress)(uint8_t *, const char *, size_t);
    void (*expand)(char *, size_t, const uint8_t *, size_t);
} level;

static const char *choose_level(long highest) {
#ifdef __x86_64__
    if (highest >= 2 && __builtin_cpu_supports("avx512dq") && __builtin_cpu_supports("avx512bw") &&
        __builtin_cpu_supports("avx512vl")) {
        level = LEVEL(avx512);
        return "avx512";
    }
    if (highest >= 1 && __builtin_cpu_supports("avx2")) {
        level = LEVEL(avx2);
        return "avx2";
    }
#endif
    level = LEVEL(baseline);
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
