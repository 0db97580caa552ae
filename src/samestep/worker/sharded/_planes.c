/* The gaps between two arrays of words, sorted into planes of bytes. differences.py uses them.
 *
 * A gap wraps around, and its sign goes to its lowest bit, so that a small one has only low bytes.
 * Plane `k` has byte `k` of every gap. No argument, however wrong, reaches memory outside the buffers.
 */

#define Py_LIMITED_API 0x030B0000
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdbool.h>
#include <stdint.h>

#define LOOPS(BITS)                                                                          \
    typedef uint##BITS##_t __attribute__((aligned(1), may_alias)) u##BITS;                   \
    static void subtract##BITS(uint8_t *restrict planes, const u##BITS *restrict base,       \
                               const u##BITS *restrict result, size_t count) {               \
        for (size_t i = 0; i < count; i++) {                                                 \
            uint##BITS##_t gap = result[i] - base[i];                                        \
            gap = gap << 1 ^ -(gap >> (BITS - 1));                                           \
            for (int k = 0; k < BITS / 8; k++) planes[k * count + i] = gap >> 8 * k;         \
        }                                                                                    \
    }                                                                                        \
    static void add##BITS(u##BITS *restrict words, const uint8_t *restrict planes, size_t count) { \
        for (size_t i = 0; i < count; i++) {                                                 \
            uint##BITS##_t gap = 0;                                                          \
            for (int k = 0; k < BITS / 8; k++) gap |= (uint##BITS##_t)planes[k * count + i] << 8 * k; \
            words[i] += gap >> 1 ^ -(gap & 1);                                               \
        }                                                                                    \
    }

LOOPS(16)
LOOPS(32)
LOOPS(64)

static bool fits(const Py_buffer *out, const Py_buffer *in, int width) {
    uintptr_t first = (uintptr_t)out->buf, second = (uintptr_t)in->buf;
    if ((width == 2 || width == 4 || width == 8) && out->len == in->len && out->len % width == 0 &&
        (first + out->len <= second || second + in->len <= first))
        return true;
    PyErr_SetString(PyExc_ValueError, "need separate buffers of as many words, of 2, 4 or 8 bytes");
    return false;
}

static PyObject *subtract(PyObject *module, PyObject *args) {
    Py_buffer planes, base, result;
    int width;
    if (!PyArg_ParseTuple(args, "w*y*y*i", &planes, &base, &result, &width)) return NULL;
    bool valid = fits(&planes, &base, width) && fits(&planes, &result, width);
    if (valid) {
        PyThreadState *thread = PyEval_SaveThread();
        if (width == 2) subtract16(planes.buf, base.buf, result.buf, planes.len / 2);
        else if (width == 4) subtract32(planes.buf, base.buf, result.buf, planes.len / 4);
        else subtract64(planes.buf, base.buf, result.buf, planes.len / 8);
        PyEval_RestoreThread(thread);
    }
    PyBuffer_Release(&planes);
    PyBuffer_Release(&base);
    PyBuffer_Release(&result);
    return valid ? Py_NewRef(Py_None) : NULL;
}

static PyObject *add(PyObject *module, PyObject *args) {
    Py_buffer words, planes;
    int width;
    if (!PyArg_ParseTuple(args, "w*y*i", &words, &planes, &width)) return NULL;
    bool valid = fits(&words, &planes, width);
    if (valid) {
        PyThreadState *thread = PyEval_SaveThread();
        if (width == 2) add16(words.buf, planes.buf, words.len / 2);
        else if (width == 4) add32(words.buf, planes.buf, words.len / 4);
        else add64(words.buf, planes.buf, words.len / 8);
        PyEval_RestoreThread(thread);
    }
    PyBuffer_Release(&words);
    PyBuffer_Release(&planes);
    return valid ? Py_NewRef(Py_None) : NULL;
}

static PyMethodDef functions[] = {
    {"subtract", subtract, METH_VARARGS},
    {"add", add, METH_VARARGS},
    {NULL},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_planes", NULL, -1, functions};

PyMODINIT_FUNC PyInit__planes(void) { return PyModule_Create(&definition); }
