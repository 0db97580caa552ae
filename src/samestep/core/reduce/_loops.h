/* The arithmetic, in plain C. Each element goes through the same IEEE operations in the same
 * order, so the vector width that the compiler picks cannot change a bit.
 *
 * Everything here is inlined into one function for each instruction set: see _levels.h.
 */

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>
#include <string.h>
#ifdef __x86_64__
#include <emmintrin.h>
#endif

#if __BYTE_ORDER__ != __ORDER_LITTLE_ENDIAN__ || __FLT_EVAL_METHOD__ == 2
#error "samestep needs a little-endian CPU that rounds every operation to its own type"
#endif

#define INLINE static inline __attribute__((always_inline))

/* Callers' memory may be unaligned, and the scratch blocks hold every type in turn. */
#define LOOSE __attribute__((aligned(1), may_alias))
typedef double LOOSE f64;
typedef float LOOSE f32;
typedef int64_t LOOSE i64;
typedef int32_t LOOSE i32;
typedef int16_t LOOSE i16;
typedef int8_t LOOSE i8;
typedef uint64_t LOOSE u64;
typedef uint32_t LOOSE u32;
typedef uint16_t LOOSE u16;
typedef uint8_t LOOSE u8;

/* In the order of DTYPES and OPS in arithmetic.py. */
enum type { F64, F32, F16, BF16, BOOL, I8, I16, I32, I64, U8, U16, U32, U64, TYPES };
enum op { SUM, MEAN, MIN, MAX, OPS };
static const uint8_t SIZE[TYPES] = {8, 4, 2, 2, 1, 1, 2, 4, 8, 1, 2, 4, 8};
static const uint8_t PARTIAL[TYPES] = {F64, F32, F32, F32, I64, I64, I64,
                                       I64, I64, U64, U64, U64, U64};

enum {
    BLOCK = 1024,   /* Elements folded at a time, so that the stack stays in the L1 cache. */
    MAX_DEPTH = 32, /* The stack that a tree of 2^31 leaves needs. */
    LINE = 64,
    PAGE = 4096,
};

struct fold {
    char *out;
    const char **inputs;
    const uint8_t *types, *merges;
    size_t count, length;
    enum type partial, result;
    enum op op;
    uint64_t divisor, offset;
    bool stream;
};

/* ---- Checksum ---- */

static const uint64_t GOLDEN = 0x9E3779B97F4A7C15;

/* SplitMix64's finalizer. Ledgers store its sums, so it can never change. */
INLINE uint64_t mix(uint64_t x) {
    x = (x ^ x >> 30) * 0xBF58476D1CE4E5B9;
    x = (x ^ x >> 27) * 0x94D049BB133111EB;
    return x ^ x >> 31;
}

struct scan {
    uint64_t checksum, nans;
};

/* A word holds floats of one width. `signs` has each one's sign bit set, and `fractions` its
 * fraction. Adding that to a magnitude carries into the sign bit only for a NaN. */
INLINE struct scan scan(const char *data, size_t size, uint64_t offset, uint64_t signs,
                        uint64_t fractions) {
    uint64_t sum = 0, carries = 0, key = (offset / 8 + 1) * GOLDEN, last = 0;
    for (size_t i = 0; i < size / 8; i++, key += GOLDEN) {
        uint64_t word = ((const u64 *)data)[i];
        sum += mix(word + key);
        carries |= (word & ~signs) + fractions;
    }
    if (size % 8) {
        memcpy(&last, data + size / 8 * 8, size % 8);
        sum += mix(last + key);
        carries |= (last & ~signs) + fractions;
    }
    return (struct scan){sum, carries & signs};
}

INLINE uint64_t checksum(const char *data, size_t size, uint64_t offset) {
    return scan(data, size, offset, 0, 0).checksum;
}

/* ---- Single values ---- */

INLINE uint32_t bits32(float x) { return (union { float f; uint32_t u; }){.f = x}.u; }
INLINE uint64_t bits64(double x) { return (union { double f; uint64_t u; }){.f = x}.u; }
INLINE float float32(uint32_t x) { return (union { float f; uint32_t u; }){.u = x}.f; }
INLINE double float64(uint64_t x) { return (union { double f; uint64_t u; }){.u = x}.f; }

INLINE float canonical32(float x) { return x == x ? x : float32(0x7FC00000); }
INLINE double canonical64(double x) { return x == x ? x : float64(0x7FF8000000000000); }

/* When neither is less, their bits together are -0 if either is -0, and NaN if either is NaN. */
INLINE float min32(float a, float b) {
    return float32((b < a ? 0 : bits32(a)) | (a < b ? 0 : bits32(b)));
}
INLINE double min64(double a, double b) {
    return float64((b < a ? 0 : bits64(a)) | (a < b ? 0 : bits64(b)));
}

INLINE float from_bfloat16(uint32_t half) { return float32(half << 16); }

INLINE float from_float16(uint32_t half) {
    uint32_t size = half & 0x7FFF;
    uint32_t normal = (size << 13) + (size < 0x7C00 ? 112 << 23 : 224 << 23);
    uint32_t subnormal = bits32((float)(int32_t)size * 0x1p-24f);
    return float32((half & 0x8000) << 16 | (size < 0x400 ? subnormal : normal));
}

/* Drops the low bits of x, rounding to nearest and ties to even. */
INLINE uint32_t round_off(uint32_t x, int bits) {
    return (x + (1u << (bits - 1)) - 1 + (x >> bits & 1)) >> bits;
}

INLINE uint32_t to_float16(float x) {
    uint32_t size = bits32(x) & 0x7FFFFFFF;
    uint32_t normal = round_off(size - (112 << 23), 13);
    /* The last place of 0.5f is that of a float16 subnormal, so the addition does the rounding. */
    uint32_t subnormal = bits32(float32(size) + 0.5f) - bits32(0.5f);
    uint32_t half = size < 113 << 23 ? subnormal : normal < 0x7C00 ? normal : 0x7C00;
    return x == x ? half | (bits32(x) >> 16 & 0x8000) : 0x7E00;
}

/* ---- Blocks of n elements ---- */

/* Sets each element of `out` from `x`, the same element of `in`. */
#define MAP(FROM, TO, VALUE)                                                                       \
    for (size_t i = 0; i < n; i++) {                                                               \
        FROM x = ((const FROM *)in)[i];                                                            \
        ((TO *)out)[i] = VALUE;                                                                    \
    }                                                                                              \
    return

INLINE void widen(char *restrict out, const char *restrict in, size_t n, enum type type) {
    switch (type) {
    case F16: MAP(u16, f32, from_float16(x));
    case BF16: MAP(u16, f32, from_bfloat16(x));
    case BOOL: MAP(u8, i64, x != 0);
    case I8: MAP(i8, i64, x);
    case I16: MAP(i16, i64, x);
    case I32: MAP(i32, i64, x);
    case U8: MAP(u8, u64, x);
    case U16: MAP(u16, u64, x);
    case U32: MAP(u32, u64, x);
    default: return;
    }
}

/* Integers become float64 here. */
INLINE void divide(char *restrict out, const char *restrict in, size_t n, enum type partial,
                   uint64_t divisor) {
    switch (partial) {
    case F32: MAP(f32, f32, x / (float)divisor);
    case F64: MAP(f64, f64, x / (double)divisor);
    case I64: MAP(i64, f64, (double)x / (double)divisor);
    default: MAP(u64, f64, (double)x / (double)divisor);
    }
}

INLINE void narrow(char *restrict out, const char *restrict in, size_t n, enum type result) {
    switch (result) {
    case F64: MAP(f64, f64, canonical64(x));
    case F32: MAP(f32, f32, canonical32(x));
    case F16: MAP(f32, u16, to_float16(x));
    case BF16: MAP(f32, u16, round_off(bits32(canonical32(x)), 16));
    case BOOL: case I8: case U8: MAP(u64, u8, x);
    case I16: case U16: MAP(u64, u16, x);
    case I32: case U32: MAP(u64, u32, x);
    default: MAP(u64, u64, x);
    }
}

/* Sets each element of `out`, which may be `lower` itself, from `a` and `b`. */
#define ZIP(TYPE, VALUE)                                                                           \
    for (size_t i = 0; i < n; i++) {                                                               \
        TYPE a = ((const TYPE *)lower)[i], b = ((const TYPE *)upper)[i];                           \
        ((TYPE *)out)[i] = VALUE;                                                                  \
    }                                                                                              \
    return

INLINE void merge(char *out, const char *lower, const char *upper, size_t n, enum type partial,
                  enum op op) {
    if (op == MIN) switch (partial) {
        case F32: ZIP(f32, min32(a, b));
        case F64: ZIP(f64, min64(a, b));
        case I64: ZIP(i64, a < b ? a : b);
        default: ZIP(u64, a < b ? a : b);
        }
    if (op == MAX) switch (partial) {
        case F32: ZIP(f32, -min32(-a, -b));
        case F64: ZIP(f64, -min64(-a, -b));
        case I64: ZIP(i64, a > b ? a : b);
        default: ZIP(u64, a > b ? a : b);
        }
    switch (partial) {
    case F32: ZIP(f32, a + b);
    case F64: ZIP(f64, a + b);
    default: ZIP(u64, a + b); /* Unsigned, so that overflow wraps for both. */
    }
}

/* ---- The common case: sums of whole subtrees of float32 or bfloat16 ---- */

/* How many inputs from `first` on `add_subtree` can take at once, or 1. */
INLINE size_t subtree_width(const struct fold *job, size_t first) {
    enum type type = job->types[first];
    if (job->op > MEAN || (type != F32 && type != BF16)) return 1;
    for (size_t width = 8; width >= 2; width /= 2) {
        bool whole = first + width <= job->count;
        for (size_t k = 0; whole && k < width; k++) {
            int merges = job->merges[first + k], needed = __builtin_ctzl(k + 1);
            whole = job->types[first + k] == type &&
                    (k + 1 < width ? merges == needed : merges >= needed);
        }
        if (whole) return width;
    }
    return 1;
}

/* CPUs stop reading ahead at the end of a page, and shared memory has small ones. */
INLINE void read_ahead(const char *line) { __builtin_prefetch(line + PAGE, 0, 2); }

/* Reading inputs side by side keeps more loads in flight than reading them in turn. */
INLINE void add_lines(char *restrict out, const char **inputs, size_t start, const size_t width,
                      const enum type type) {
#define AT(k)                                                                                      \
    (type == F32 ? ((const f32 *)inputs[k])[start + i]                                             \
                 : from_bfloat16(((const u16 *)inputs[k])[start + i]))
#define TWO(k) (AT(k) + AT(k + 1))
#define FOUR(k) (TWO(k) + TWO(k + 2))
    const size_t per_line = LINE / SIZE[type];
    for (size_t line = 0; line < BLOCK; line += per_line) {
        for (size_t k = 0; k < width; k++) read_ahead(inputs[k] + (start + line) * SIZE[type]);
        for (size_t lane = 0, i = line; lane < per_line; lane++, i++)
            ((f32 *)out)[i] = width == 8 ? FOUR(0) + FOUR(4) : width == 4 ? FOUR(0) : TWO(0);
    }
}

/* One full block. The constants give each case a loop of its own. */
INLINE void add_subtree(char *out, const char **inputs, size_t start, size_t width,
                        enum type type) {
    if (type == F32 && width == 8) add_lines(out, inputs, start, 8, F32);
    else if (type == F32 && width == 4) add_lines(out, inputs, start, 4, F32);
    else if (type == F32) add_lines(out, inputs, start, 2, F32);
    else if (width == 8) add_lines(out, inputs, start, 8, BF16);
    else if (width == 4) add_lines(out, inputs, start, 4, BF16);
    else add_lines(out, inputs, start, 2, BF16);
}

/* ---- The step of `round_sums`: two bfloat16 inputs, whose sum is rounded at once ---- */

INLINE bool is_rounded_pair(const struct fold *job) {
    return job->count == 2 && job->op == SUM && job->result == BF16 && job->types[0] == BF16 &&
           job->types[1] == BF16;
}

/* One full block. A word has two values, which need no shuffle to be widened where they lie. */
INLINE void add_rounded(char *out, const char *lower, const char *upper) {
    for (size_t line = 0; line < 2 * BLOCK; line += LINE) {
        read_ahead(lower + line), read_ahead(upper + line);
#pragma GCC ivdep /* `out` may be an input, but overlaps none in part. */
#pragma GCC unroll 1
        for (size_t i = 0; i < LINE / 4; i++) {
            uint32_t a = ((const u32 *)(lower + line))[i], b = ((const u32 *)(upper + line))[i];
            uint32_t low = bits32(canonical32(from_bfloat16(a) + from_bfloat16(b)));
            uint32_t high = bits32(canonical32(from_bfloat16(a >> 16) + from_bfloat16(b >> 16)));
            ((u32 *)(out + line))[i] = round_off(low, 16) | round_off(high, 16) << 16;
        }
    }
}

/* ---- Whole vectors ---- */

/* Writes around the cache, which saves reading `out` first. Call `end_streaming` afterwards. */
INLINE void stream(char *out, const char *in, size_t size) {
    size_t done = 0;
#ifdef __x86_64__
    done = -(uintptr_t)out % LINE < size ? -(uintptr_t)out % LINE : size;
    memcpy(out, in, done);
    for (; done + LINE <= size; done += LINE) {
        read_ahead(in + done);
        for (int i = 0; i < LINE / 16; i++)
            _mm_stream_si128((__m128i *)(out + done) + i,
                             _mm_loadu_si128((const __m128i *)(in + done) + i));
    }
#endif
    memcpy(out + done, in + done, size - done);
}

INLINE void end_streaming(void) {
#ifdef __x86_64__
    _mm_sfence();
#endif
}

/* Each block is read from every input before it is written, so `out` may be one of them. */
INLINE uint64_t fold(const struct fold *job) {
    _Alignas(LINE) char scratch[MAX_DEPTH + 2][BLOCK * 8];
    char *quotient = scratch[MAX_DEPTH], *finished = scratch[MAX_DEPTH + 1];
    const char *stack[MAX_DEPTH] = {0};
    uint64_t sum = 0;
    size_t start = 0;

    /* An input's lines are in the cache already, so writing around that would only cost. */
    bool is_pair = is_rounded_pair(job);
    bool streams = is_pair && job->stream && job->out != job->inputs[0] && job->out != job->inputs[1];
    for (; is_pair && start + BLOCK <= job->length; start += BLOCK) {
        char *block = streams ? finished : job->out + 2 * start;
        add_rounded(block, job->inputs[0] + 2 * start, job->inputs[1] + 2 * start);
        sum += checksum(block, 2 * BLOCK, job->offset + 2 * start);
        if (streams) stream(job->out + 2 * start, block, 2 * BLOCK);
    }
    for (; start < job->length; start += BLOCK) {
        size_t n = job->length - start < BLOCK ? job->length - start : BLOCK, depth = 0;
        for (size_t next = 0; next < job->count;) {
            size_t width = n == BLOCK ? subtree_width(job, next) : 1;
            enum type type = job->types[next];
            const char *input = job->inputs[next] + start * SIZE[type];
            stack[depth] = scratch[depth];
            if (width > 1) add_subtree(scratch[depth], job->inputs + next, start, width, type);
            else if (type != job->partial) widen(scratch[depth], input, n, type);
            else stack[depth] = input;
            depth++;
            next += width;

            for (int left = job->merges[next - 1] - __builtin_ctzl(width); left; left--) {
                depth--;
                merge(scratch[depth - 1], stack[depth - 1], stack[depth], n, job->partial, job->op);
                stack[depth - 1] = scratch[depth - 1];
            }
        }
        if (job->divisor) divide(quotient, stack[0], n, job->partial, job->divisor);
        narrow(finished, job->divisor ? quotient : stack[0], n, job->result);

        size_t at = start * SIZE[job->result], size = n * SIZE[job->result];
        sum += checksum(finished, size, job->offset + at);
        if (job->stream) stream(job->out + at, finished, size);
        else memcpy(job->out + at, finished, size);
    }
    end_streaming();
    return sum;
}
