/* One pass that multiplies a float32 vector by a number, and adds other vectors to the product.
 *
 * Each operation is rounded by itself, so the bits are those of a multiplication followed by
 * `arithmetic.fold`. _scale.pyi documents the function.
 */

#define Py_LIMITED_API 0x030B0000
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <math.h>

#include "_loops.h"

enum { MAX_ADDENDS = 32, FLOATS = 256 };

INLINE void scale(float *out, const float *source, float factor, const float **addends,
                  size_t count, size_t length) {
    _Alignas(LINE) float block[FLOATS];
    for (size_t start = 0; start < length; start += FLOATS) {
        size_t n = length - start < FLOATS ? length - start : FLOATS;
        for (size_t i = 0; i < n; i++) block[i] = source[start + i] * factor;
        for (size_t k = 0; k < count; k++)
            for (size_t i = 0; i < n; i++) block[i] += addends[k][start + i];
        if (count)
            for (size_t i = 0; i < n; i++) out[start + i] = isnan(block[i]) ? NAN : block[i];
        else /* Nothing has read the target, so the writes go around the cache. */
            stream((char *)(out + start), (const char *)block, n * sizeof(float));
    }
    end_streaming();
}

#ifdef __x86_64__
__attribute__((target("avx2"))) static void scale_avx2(float *out, const float *source,
                                                       float factor, const float **addends,
                                                       size_t count, size_t length) {
    scale(out, source, factor, addends, count, length);
}
#endif

static void run(const Py_buffer *views, float factor, size_t count) {
    const float *addends[MAX_ADDENDS];
    size_t length = views[0].len / sizeof(float);
    for (size_t k = 0; k < count; k++) addends[k] = views[k + 2].buf;
#ifdef __x86_64__
    if (__builtin_cpu_supports("avx2")) {
        scale_avx2(views[0].buf, views[1].buf, factor, addends, count, length);
        return;
    }
#endif
    scale(views[0].buf, views[1].buf, factor, addends, count, length);
}

static PyObject *py_scale(PyObject *module, PyObject *args) {
    Py_buffer views[MAX_ADDENDS + 2]; /* The target, the source, and then the addends. */
    PyObject *addends;
    double factor;
    if (!PyArg_ParseTuple(args, "w*y*dO!", &views[0], &views[1], &factor, &PyTuple_Type, &addends))
        return NULL;
    Py_ssize_t count = PyTuple_Size(addends), opened = 2;
    bool valid = count <= MAX_ADDENDS && views[1].len == views[0].len;
    while (valid && opened < count + 2) {
        valid = !PyObject_GetBuffer(PyTuple_GetItem(addends, opened - 2), &views[opened], 0);
        if (valid) valid = views[opened++].len == views[0].len;
    }
    if (valid) {
        Py_BEGIN_ALLOW_THREADS
        run(views, (float)factor, count);
        Py_END_ALLOW_THREADS
    } else if (!PyErr_Occurred()) {
        PyErr_SetString(PyExc_ValueError, "the vectors are too many, or their lengths differ");
    }
    while (opened) PyBuffer_Release(&views[--opened]);
    return valid ? Py_NewRef(Py_None) : NULL;
}

static PyMethodDef functions[] = {{"scale", py_scale, METH_VARARGS}, {NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_scale", NULL, -1, functions};

PyMODINIT_FUNC PyInit__scale(void) { return PyModule_Create(&definition); }
