/* Checksums, and a quick look at whether a line is sound.
 *
 * The look errs on one side only: what it accepts is UTF-8 text, or a JSON value, for certain.
 * Any other line goes to Python's own decoders, which give the verdict and the message.
 */

#include <stdint.h>
#include <string.h>

#if __BYTE_ORDER__ != __ORDER_LITTLE_ENDIAN__
#error "samestep's index is little-endian"
#endif

typedef const unsigned char *cursor; /* Each skip_ function returns the end, or NULL for doubt. */

static inline uint64_t load(cursor at) {
    uint64_t word;
    memcpy(&word, at, sizeof word);
    return word;
}

/* ---- CRC-32C ---- */

static uint32_t crc_of_byte[256];

static void prepare_crc(void) {
    for (uint32_t byte = 0; byte < 256; byte++) {
        uint32_t crc = byte;
        for (int bit = 0; bit < 8; bit++) crc = crc >> 1 ^ (crc & 1) * 0x82F63B78;
        crc_of_byte[byte] = crc;
    }
}

#if defined(__x86_64__)
#include <nmmintrin.h>
#define CRC_TARGET __attribute__((target("sse4.2")))
#define CRC_WORD(crc, word) _mm_crc32_u64(crc, word)
#define HAVE_CRC_WORD __builtin_cpu_supports("sse4.2")
#elif defined(__ARM_FEATURE_CRC32)
#include <arm_acle.h>
#define CRC_TARGET
#define CRC_WORD(crc, word) __crc32cd(crc, word)
#define HAVE_CRC_WORD 1
#else
#define CRC_TARGET
#define CRC_WORD(crc, word) 0
#define HAVE_CRC_WORD 0
#endif

CRC_TARGET static uint32_t crc32c(cursor at, cursor end) {
    uint64_t crc = 0xFFFFFFFF;
    if (HAVE_CRC_WORD)
        for (; end - at >= 8; at += 8) crc = CRC_WORD(crc, load(at));
    for (; at < end; at++) crc = crc >> 8 ^ crc_of_byte[(crc ^ *at) & 0xFF];
    return ~crc;
}

/* ---- Text ---- */

#define EACH(byte) (0x0101010101010101ULL * (byte))

/* Over whole words of ASCII, up to a NUL or, in a JSON string, a control, quote or backslash. */
static inline cursor skip_plain(cursor at, cursor end, int json) {
    for (; end - at >= 8; at += 8) {
        uint64_t word = load(at), stops = word | (word - EACH(json ? 0x20 : 1));
        if (json) stops |= ((word ^ EACH('"')) - EACH(1)) | ((word ^ EACH('\\')) - EACH(1));
        if ((stops &= EACH(0x80))) return at + __builtin_ctzll(stops) / 8;
    }
    return at;
}

/* Over characters of two to four bytes: no overlong form, no surrogate, none past U+10FFFF. */
static inline cursor skip_wide(cursor at, cursor end) {
    while (at < end && *at >= 0x80) {
        unsigned lead = *at;
        if (end - at < 2 || (at[1] & 0xC0) != 0x80) return NULL;
        unsigned both = lead << 8 | at[1];
        if (lead < 0xE0) {
            if (lead < 0xC2) return NULL;
            at += 2;
        } else if (lead < 0xF0) {
            if (end - at < 3 || (at[2] & 0xC0) != 0x80) return NULL;
            if (both < 0xE0A0 || both - 0xEDA0 < 0x20) return NULL;
            at += 3;
        } else {
            if (end - at < 4 || (at[2] & 0xC0) != 0x80 || (at[3] & 0xC0) != 0x80) return NULL;
            if (both < 0xF090 || both > 0xF48F) return NULL;
            at += 4;
        }
    }
    return at;
}

static int is_text(cursor at, cursor end) {
    while (at && (at = skip_plain(at, end, 0)) < end)
        at = *at >= 0x80 ? skip_wide(at, end) : *at ? at + 1 : NULL;
    return at == end;
}

/* ---- JSON ---- */

enum { MAX_DEPTH = 64, SPACE = 1, HEX = 2, ESCAPE = 4, DIGIT = 8 };

static const unsigned char kinds[256] = {
    [' '] = SPACE,       ['\t'] = SPACE,      ['\r'] = SPACE,      ['0' ... '9'] = DIGIT | HEX,
    ['A' ... 'F'] = HEX, ['a'] = HEX,         ['b'] = HEX | ESCAPE, ['c' ... 'e'] = HEX,
    ['f'] = HEX | ESCAPE, ['n'] = ESCAPE,     ['r'] = ESCAPE,      ['t'] = ESCAPE,
    ['"'] = ESCAPE,      ['/'] = ESCAPE,      ['\\'] = ESCAPE,
};

static inline cursor skip_kind(cursor at, cursor end, int kind) {
    while (at < end && kinds[*at] & kind) at++;
    return at;
}

static inline int take(cursor *at, cursor end, unsigned char wanted) {
    return *at < end && **at == wanted && ++*at;
}

static inline cursor skip_escapes(cursor at, cursor end) {
    while (at < end && *at == '\\') {
        if (end - at >= 2 && kinds[at[1]] & ESCAPE)
            at += 2;
        else if (end - at >= 6 && at[1] == 'u' &&
                 kinds[at[2]] & kinds[at[3]] & kinds[at[4]] & kinds[at[5]] & HEX)
            at += 6;
        else
            return NULL;
    }
    return at;
}

static inline cursor skip_string(cursor at, cursor end) {
    if (!take(&at, end, '"')) return NULL;
    while (at && (at = skip_plain(at, end, 1)) < end) {
        if (*at == '"') return at + 1;
        if (*at == '\\')
            at = skip_escapes(at, end);
        else if (*at >= 0x80)
            at = skip_wide(at, end);
        else
            at = *at >= 0x20 ? at + 1 : NULL;
    }
    return NULL;
}

static inline cursor skip_digits(cursor at, cursor end) {
    cursor after = skip_kind(at, end, DIGIT);
    return after > at ? after : NULL;
}

static inline cursor skip_number(cursor at, cursor end) {
    take(&at, end, '-');
    if (!take(&at, end, '0') && !(at = skip_digits(at, end))) return NULL;
    if (take(&at, end, '.') && !(at = skip_digits(at, end))) return NULL;
    if (!take(&at, end, 'e') && !take(&at, end, 'E')) return at;
    if (!take(&at, end, '+')) take(&at, end, '-');
    return skip_digits(at, end);
}

static inline cursor skip_word(cursor at, cursor end, const char *word) {
    size_t length = strlen(word);
    return (size_t)(end - at) >= length && !memcmp(at, word, length) ? at + length : NULL;
}

static cursor skip_items(cursor at, cursor end, unsigned char close, int depth);

/* Over a value and the spaces on both sides of it. */
static inline cursor skip_value(cursor at, cursor end, int depth) {
    if ((at = skip_kind(at, end, SPACE)) == end) return NULL;
    switch (*at) {
    case '"': at = skip_string(at, end); break;
    case '{': at = skip_items(at + 1, end, '}', depth + 1); break;
    case '[': at = skip_items(at + 1, end, ']', depth + 1); break;
    case 't': at = skip_word(at, end, "true"); break;
    case 'f': at = skip_word(at, end, "false"); break;
    case 'n': at = skip_word(at, end, "null"); break;
    default: at = skip_number(at, end);
    }
    return at ? skip_kind(at, end, SPACE) : NULL;
}

static cursor skip_items(cursor at, cursor end, unsigned char close, int depth) {
    if (depth > MAX_DEPTH) return NULL;
    at = skip_kind(at, end, SPACE);
    if (take(&at, end, close)) return at;
    do {
        if (close == '}') {
            if (!(at = skip_string(skip_kind(at, end, SPACE), end))) return NULL;
            at = skip_kind(at, end, SPACE);
            if (!take(&at, end, ':')) return NULL;
        }
        if (!(at = skip_value(at, end, depth))) return NULL;
    } while (take(&at, end, ','));
    return take(&at, end, close) ? at : NULL;
}

static int is_json(cursor at, cursor end) { return skip_value(at, end, 0) == end; }
