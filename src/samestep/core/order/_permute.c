/* A keyed permutation of [0, size): a Feistel network with cycle walking.
 *
 * A value is a cell of a grid of about sqrt(size) by sqrt(size). Each round adds a keyed hash of
 * one coordinate to the other, modulo that side, which can be undone. The grid has less than one
 * row to spare, and a value that lands there goes through again. Every bit is part of
 * ORDER_VERSION. shuffle.py documents the function.
 */

#define Py_LIMITED_API 0x030B0000
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdint.h>

enum { GROUP = 32 }; /* Values in flight: one alone would wait on each of its multiplications. */

#define INLINE static inline __attribute__((always_inline))

struct grid {
    uint64_t size, sides[2], key;
    int rounds, inverse;
};

INLINE uint64_t mix(uint64_t z) {
    z *= 0xBF58476D1CE4E5B9;
    return (z ^ z >> 32) * 0x94D049BB133111EB;
}

INLINE void network(struct grid g, uint64_t *values, const uint64_t *tweaks, int count) {
    uint64_t halves[2][GROUP], keys[GROUP];
    for (int i = 0; i < count; i++) {
        uint64_t key = mix(tweaks[i] + g.key);
        keys[i] = mix(key ^ key >> 32);
    }
    for (int i = 0; i < count; i++) {
        uint64_t value = values[i];
        halves[0][i] = value / g.sides[1];
        halves[1][i] = value % g.sides[1];
    }
    for (int round = 0; round < g.rounds; round++) {
        uint64_t turn = g.inverse ? g.rounds - 1 - round : round, side = g.sides[turn & 1];
        uint64_t *restrict own = halves[turn & 1], *restrict other = halves[~turn & 1];
        for (int i = 0; i < count; i++) {
            uint64_t noise = mix(other[i] + keys[i] + turn * 0x9E3779B97F4A7C15);
            uint64_t shift = (noise >> 32) * side >> 32;
            uint64_t moved = own[i] + (g.inverse ? side - shift : shift);
            own[i] = moved < side ? moved : moved - side;
        }
    }
    for (int i = 0; i < count; i++) values[i] = halves[0][i] * g.sides[1] + halves[1][i];
}

INLINE int permute_all(struct grid g, uint64_t *values, const uint64_t *tweaks, size_t count) {
    size_t i;
    for (i = 0; i < count; i++)
        if (values[i] >= g.size) return 0; /* Its walk might never end. */
    for (i = 0; i < count; i += GROUP)
        network(g, values + i, tweaks + i, count - i < GROUP ? count - i : GROUP);
    for (i = 0; i < count; i++)
        while (values[i] >= g.size) network(g, values + i, tweaks + i, 1);
    return 1;
}

/* The same code once more, for CPUs that multiply eight 64-bit integers at once. */
#ifdef __x86_64__
#define WIDE_TARGET __attribute__((target("avx512dq")))
#define HAVE_WIDE __builtin_cpu_supports("avx512dq")
#else
#define WIDE_TARGET
#define HAVE_WIDE 0
#endif

WIDE_TARGET static int permute_wide(struct grid g, uint64_t *values, const uint64_t *tweaks,
                                    size_t count) {
    return permute_all(g, values, tweaks, count);
}

static PyObject *permute(PyObject *module, PyObject *args) {
    Py_buffer values, tweaks;
    unsigned long long size, rows, key;
    int rounds, inverse;
    if (!PyArg_ParseTuple(args, "w*y*KKKip", &values, &tweaks, &size, &rows, &key, &rounds,
                          &inverse))
        return NULL;
    int sound = values.len == tweaks.len && rows && rows <= size && size >> 62 == 0;
    if (sound) {
        struct grid g = {size, {rows, (size + rows - 1) / rows}, key, rounds, inverse};
        size_t count = values.len / sizeof(uint64_t);
        sound = HAVE_WIDE ? permute_wide(g, values.buf, tweaks.buf, count)
                          : permute_all(g, values.buf, tweaks.buf, count);
    }
    PyBuffer_Release(&values);
    PyBuffer_Release(&tweaks);
    if (!sound) return PyErr_Format(PyExc_ValueError, "need tweaks, and values below %llu", size);
    Py_RETURN_NONE;
}

static PyMethodDef methods[] = {{"permute", permute, METH_VARARGS, NULL}, {NULL}};
static struct PyModuleDef module = {PyModuleDef_HEAD_INIT, "_permute", NULL, 0, methods};

PyMODINIT_FUNC PyInit__permute(void) { return PyModule_Create(&module); }
