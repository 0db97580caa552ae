/* Lossless compression of floats, at close to the speed of a copy. See journal/packing.md.
 *
 * Each run of 512 words is sorted into four planes of bytes. Neighbouring exponents are alike, so
 * each is sent as a distance of three bits from the largest of its group. The other planes are sent
 * whole, unless they are mostly zeros, as they are after a few bfloat16 values have been added.
 * A run of bfloat16 is *paired*: each word has two floats, and so two planes have exponents.
 *
 * A plane is 8 rows of 64 bytes. Bit `row` of a mask's byte `column` stands for one of those bytes.
 */

enum {
    ROWS = 8, COLUMNS = 64, PLANE = ROWS * COLUMNS, RUN = 4 * PLANE,
    GROUPS = 16,
    FAR = 7, /* This distance says that the exponent itself follows. */
    SLACK = 2 * RUN, /* Both directions may touch this much beyond the compressed bytes. */
};

struct exponents {
    uint8_t largest[GROUPS], distance_bits[3][COLUMNS];
};

/* Exchanges the bits of `b` under `mask` with those of `a` that are `shift` higher. */
INLINE void exchange(uint32_t *a, uint32_t *b, int shift, uint32_t mask) {
    uint32_t unlike = (*a >> shift ^ *b) & mask;
    *a ^= unlike << shift;
    *b ^= unlike;
}

/* Turns a run into planes, or back. The exponents come last, and the signs are in the third. */
INLINE void transpose(u32 *restrict out, const u32 *restrict in, const bool back) {
    enum { WORDS = PLANE / 4 };
    const uint32_t high = 0x80808080, low = 0x01010101;
    for (int i = 0; i < WORDS; i++) {
        uint32_t a = in[i], b = in[WORDS + i], c = in[2 * WORDS + i], d = in[3 * WORDS + i], old = c;
        if (back) c = (c & ~high) | (d << 7 & high), d = (old & high) | (d >> 1 & ~high);
        exchange(&a, &b, 8, 0x00FF00FF), exchange(&c, &d, 8, 0x00FF00FF);
        exchange(&a, &c, 16, 0x0000FFFF), exchange(&b, &d, 16, 0x0000FFFF);
        if (!back) old = c, c = (c & ~high) | (d & high), d = (d << 1 & ~low) | (old >> 7 & low);
        out[i] = a, out[WORDS + i] = b, out[2 * WORDS + i] = c, out[3 * WORDS + i] = d;
    }
}

/* Whether most words of the first row have like exponents in both halves. That of a zero is unlike. */
INLINE bool is_paired(const uint8_t *restrict second, const uint8_t *restrict exponents) {
    uint8_t alike = 0;
    for (int i = 0; i < COLUMNS; i++) {
        uint8_t exponent = second[i] << 1;
        alike += (exponent != 0) & ((uint8_t)(exponent - exponents[i] + FAR) <= 2 * FAR);
    }
    return alike > COLUMNS / 2;
}

/* Does for the first two planes what `transpose` has done for the last two, or undoes it. */
INLINE void move_signs(u32 *restrict first, u32 *restrict second, const bool back) {
    const uint32_t high = 0x80808080, low = 0x01010101;
    for (int i = 0; i < PLANE / 4; i++) {
        uint32_t a = first[i], b = second[i];
        first[i] = (a & ~high) | ((back ? b << 7 : b) & high);
        second[i] = back ? (a & high) | (b >> 1 & ~high) : (b << 1 & ~low) | (a >> 7 & low);
    }
}

/* Does `ACTION` for each marked byte of a plane, whose index is `at`. */
#define EACH_MARKED(mask, ACTION)                                                \
    for (int word = 0; word < COLUMNS / 8; word++)                               \
        for (uint64_t bits = ((const u64 *)(mask))[word]; bits; bits &= bits - 1) { \
            int bit = __builtin_ctzll(bits), at = bit % 8 * COLUMNS + 8 * word + bit / 8; \
            ACTION;                                                              \
        }

INLINE int count_marked(const uint8_t *mask) {
    int count = 0;
    for (int word = 0; word < COLUMNS / 8; word++) count += __builtin_popcountll(((const u64 *)mask)[word]);
    return count;
}

INLINE void mark_far(uint8_t *restrict mask, const struct exponents *coded) {
    for (int i = 0; i < COLUMNS; i++)
        mask[i] = coded->distance_bits[0][i] & coded->distance_bits[1][i] & coded->distance_bits[2][i];
}

/* These return the end of what they wrote. */
INLINE uint8_t *put_exponents(uint8_t *restrict out, const uint8_t *restrict plane) {
    struct exponents coded;
    uint8_t largest[COLUMNS], far[COLUMNS];
    for (int i = 0; i < GROUPS; i++) {
        uint8_t most = 0;
#pragma GCC unroll 32
        for (int at = 0; at < PLANE; at += GROUPS) most = plane[at + i] > most ? plane[at + i] : most;
        coded.largest[i] = most;
    }
    for (int i = 0; i < COLUMNS; i += GROUPS) memcpy(largest + i, coded.largest, GROUPS);
    for (int i = 0; i < COLUMNS; i++) {
        uint8_t ones = 0, twos = 0, fours = 0;
        for (int row = 0; row < ROWS; row++) {
            uint8_t distance = largest[i] - plane[row * COLUMNS + i], bit = 1 << row;
            distance = distance < FAR ? distance : FAR;
            ones |= distance & 1 ? bit : 0, twos |= distance & 2 ? bit : 0, fours |= distance & 4 ? bit : 0;
        }
        coded.distance_bits[0][i] = ones, coded.distance_bits[1][i] = twos, coded.distance_bits[2][i] = fours;
    }
    out = (uint8_t *)memcpy(out, &coded, sizeof coded) + sizeof coded;
    mark_far(far, &coded);
    EACH_MARKED(far, *out++ = plane[at]);
    return out;
}

INLINE uint8_t *put_plane(uint8_t *restrict out, const uint8_t *restrict plane) {
    uint8_t nonzero[COLUMNS];
    for (int i = 0; i < COLUMNS; i++) {
        uint8_t bits = 0;
        for (int row = 0; row < ROWS; row++) bits |= plane[row * COLUMNS + i] ? 1 << row : 0;
        nonzero[i] = bits;
    }
    bool sparse = count_marked(nonzero) <= PLANE / 2;
    *out++ = sparse;
    if (!sparse) return (uint8_t *)memcpy(out, plane, PLANE) + PLANE;
    out = (uint8_t *)memcpy(out, nonzero, COLUMNS) + COLUMNS;
    EACH_MARKED(nonzero, *out++ = plane[at]);
    return out;
}

/* These return the end of what they read. */
INLINE const uint8_t *take_exponents(uint8_t *restrict plane, const uint8_t *restrict in) {
    const struct exponents *coded = (const struct exponents *)in;
    uint8_t largest[COLUMNS], far[COLUMNS];
    for (int i = 0; i < COLUMNS; i += GROUPS) memcpy(largest + i, coded->largest, GROUPS);
    for (int i = 0; i < COLUMNS; i++)
        for (int row = 0; row < ROWS; row++) {
            uint8_t distance = 0, bit = 1 << row;
            for (int k = 0; k < 3; k++) distance |= (uint8_t)(coded->distance_bits[k][i] & bit) ? 1 << k : 0;
            plane[row * COLUMNS + i] = largest[i] - distance;
        }
    in += sizeof *coded;
    mark_far(far, coded);
    EACH_MARKED(far, plane[at] = *in++);
    return in;
}

INLINE const uint8_t *take_plane(uint8_t *restrict plane, const uint8_t *restrict in) {
    bool sparse = *in++;
    if (!sparse) return memcpy(plane, in, PLANE), in + PLANE;
    const uint8_t *nonzero = in;
    in += COLUMNS;
    memset(plane, 0, PLANE);
    EACH_MARKED(nonzero, plane[at] = *in++);
    return in;
}

/* Returns the compressed size. If that is not under `size`, then `out` is of no use. */
INLINE size_t compress_runs(uint8_t *out, const char *data, size_t size) {
    _Alignas(LINE) uint8_t planes[4][PLANE];
    uint8_t *end = out;
    size_t done = 0;
    for (; done + RUN <= size; done += RUN) {
        if ((size_t)(end - out) > done + RUN) return size; /* These are no floats. */
        transpose((u32 *)planes, (const u32 *)(data + done), false);
        bool paired = is_paired(planes[1], planes[3]);
        *end++ = paired;
        if (paired) move_signs((u32 *)planes[0], (u32 *)planes[1], false);
        for (int i = 0; i < 4; i++)
            end = i == 3 || (i == 1 && paired) ? put_exponents(end, planes[i]) : put_plane(end, planes[i]);
    }
    memcpy(end, data + done, size - done);
    return end - out + size - done;
}

/* Any bytes are safe to expand. A checksum must show whether they were the right ones. */
INLINE void expand_runs(char *out, size_t size, const uint8_t *in, size_t wire_size) {
    _Alignas(LINE) uint8_t planes[4][PLANE];
    const uint8_t *end = in + wire_size;
    size_t done = 0;
    for (; done + RUN <= size && in <= end; done += RUN) {
        for (int next = RUN; next < 2 * RUN; next += LINE) /* Neither is likely to be in the cache. */
            __builtin_prefetch(in + next), __builtin_prefetch(out + done + next, 1);
        bool paired = *in++;
        for (int i = 0; i < 4; i++)
            in = i == 3 || (i == 1 && paired) ? take_exponents(planes[i], in) : take_plane(planes[i], in);
        if (paired) move_signs((u32 *)planes[0], (u32 *)planes[1], true);
        transpose((u32 *)(out + done), (const u32 *)planes, true);
    }
    if (in <= end) memcpy(out + done, in, size - done);
}
