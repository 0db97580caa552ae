/* Hands Python's buffers to _loops.h. No argument, however wrong, reaches memory outside them.
 *
 * arithmetic.py documents the functions.
 */

#define Py_LIMITED_API 0x030B0000
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "_levels.h"

enum {
    RELEASE_GIL_BYTES = 256 << 10, /* Less takes about as long as handing the GIL over. */
    STREAM_BYTES = 256 << 10,
    STREAM_COPY = 8 << 10, /* A copy's target was last read by other cores, so it is not cached. */
};

static PyObject *py_limit_level(PyObject *module, PyObject *args) {
    long highest;
    if (!PyArg_ParseTuple(args, "l", &highest)) return NULL;
    return PyUnicode_FromString(choose_level(highest));
}

/* ---- Arguments ---- */

static PyObject *dtype_name;

static bool require(bool condition, const char *message) {
    if (!condition) PyErr_SetString(PyExc_ValueError, message);
    return condition;
}

static bool valid_offset(Py_ssize_t offset) {
    return require(offset >= 0 && offset % 8 == 0, "the offset must be 0 or a multiple of 8");
}

static bool apart(const Py_buffer *a, const Py_buffer *b) {
    uintptr_t first = (uintptr_t)a->buf, second = (uintptr_t)b->buf;
    return first + a->len <= second || second + b->len <= first;
}

/* The buffer protocol has no name for bfloat16, so the type comes from `types[array.dtype]`. */
static bool open_array(PyObject *array, PyObject *types, int flags, Py_buffer *view,
                       uint8_t *type) {
    PyObject *dtype = PyObject_GetAttr(array, dtype_name);
    if (!dtype) return false;
    PyObject *number = PyDict_GetItem(types, dtype);
    Py_DECREF(dtype);
    unsigned long code = number ? PyLong_AsUnsignedLong(number) : TYPES;
    *type = code;
    return require(code < TYPES, "an array's dtype cannot be reduced") &&
           PyObject_GetBuffer(array, view, flags) == 0;
}

static bool valid_program(const uint8_t *merges, size_t size, size_t inputs) {
    long depth = 0;
    bool sound = size == inputs;
    for (size_t i = 0; sound && i < size; i++) {
        sound = ++depth <= MAX_DEPTH && merges[i] < depth;
        depth -= merges[i];
    }
    return require(sound && depth == 1, "the merges do not join these inputs into one value");
}

static bool valid_result(const struct fold *job, bool final) {
    bool integers = job->partial == I64 || job->partial == U64, fits;
    if (!final || (integers && job->op == SUM)) fits = job->result == job->partial;
    else if (integers && job->op == MEAN) fits = job->result == F64;
    else fits = PARTIAL[job->result] == job->partial;
    return require(fits, "the output has the wrong dtype for these inputs");
}

static bool valid_input(const struct fold *job, const Py_buffer *out, const Py_buffer *input,
                        enum type type) {
    bool same = input->buf == out->buf && input->len == out->len;
    return require(PARTIAL[type] == PARTIAL[job->types[0]], "the inputs' dtypes differ") &&
           require((size_t)input->len == job->length * SIZE[type], "the arrays' lengths differ") &&
           require(same || apart(input, out), "the output overlaps part of an input");
}

/* ---- Functions ---- */

static PyThreadState *release_gil(size_t bytes) {
    return bytes >= RELEASE_GIL_BYTES ? PyEval_SaveThread() : NULL;
}

static void regain_gil(PyThreadState *thread) {
    if (thread) PyEval_RestoreThread(thread);
}

static uint64_t run_fold(const struct fold *job) {
    PyThreadState *thread = release_gil(job->count * job->length * SIZE[job->partial]);
    uint64_t sum = fold_exactly(job);
    regain_gil(thread);
    return sum;
}

static PyObject *py_fold(PyObject *module, PyObject *args) {
    PyObject *out_array, *arrays, *codes, *sum = NULL;
    const uint8_t *merges;
    Py_ssize_t merges_size, leaves, offset;
    int op;
    if (!PyArg_ParseTuple(args, "OO!y#innO!", &out_array, &PyTuple_Type, &arrays, &merges,
                          &merges_size, &op, &leaves, &offset, &PyDict_Type, &codes))
        return NULL;
    size_t count = PyTuple_Size(arrays), opened = 0;
    Py_buffer out;
    uint8_t result;
    if (!require(op >= 0 && op < OPS, "the op must be sum, mean, min or max") ||
        !require(leaves >= 0, "the leaf count is negative") || !valid_offset(offset) ||
        !valid_program(merges, merges_size, count) ||
        !open_array(out_array, codes, PyBUF_WRITABLE, &out, &result))
        return NULL;

    Py_buffer *views = PyMem_Malloc(count * (sizeof(Py_buffer) + sizeof(char *) + 1));
    if (!views) {
        PyBuffer_Release(&out);
        return PyErr_NoMemory();
    }
    const char **inputs = (const char **)(views + count);
    uint8_t *types = (uint8_t *)(inputs + count);
    struct fold job = {
        .out = out.buf, .inputs = inputs, .types = types, .merges = merges, .count = count,
        .length = out.len / SIZE[result], .result = result, .op = op, .offset = offset,
        .divisor = op == MEAN ? leaves : 0,
        .stream = leaves && out.len >= STREAM_BYTES, /* A partial result is sent at once. */
    };
    for (size_t i = 0; i < count; i++) {
        if (!open_array(PyTuple_GetItem(arrays, i), codes, PyBUF_SIMPLE, &views[i], &types[i]))
            goto done;
        opened++;
        if (!valid_input(&job, &out, &views[i], types[i])) goto done;
        inputs[i] = views[i].buf;
    }
    job.partial = PARTIAL[types[0]];
    if (valid_result(&job, leaves > 0)) sum = PyLong_FromUnsignedLongLong(run_fold(&job));
done:
    while (opened) PyBuffer_Release(&views[--opened]);
    PyBuffer_Release(&out);
    PyMem_Free(views);
    return sum;
}

static PyObject *py_checksum(PyObject *module, PyObject *args) {
    Py_buffer data;
    Py_ssize_t offset;
    PyObject *result = NULL;
    if (!PyArg_ParseTuple(args, "y*n", &data, &offset)) return NULL;
    if (valid_offset(offset)) {
        PyThreadState *thread = release_gil(data.len);
        uint64_t sum = level.checksum(data.buf, data.len, offset);
        regain_gil(thread);
        result = PyLong_FromUnsignedLongLong(sum);
    }
    PyBuffer_Release(&data);
    return result;
}

static PyObject *py_scan(PyObject *module, PyObject *args) {
    Py_buffer data;
    Py_ssize_t offset;
    unsigned long long signs, fractions;
    PyObject *result = NULL;
    if (!PyArg_ParseTuple(args, "y*nKK", &data, &offset, &signs, &fractions)) return NULL;
    if (valid_offset(offset)) {
        PyThreadState *thread = release_gil(data.len);
        struct scan found = level.scan(data.buf, data.len, offset, signs, fractions);
        regain_gil(thread);
        result = Py_BuildValue("KN", (unsigned long long)found.checksum,
                               PyBool_FromLong(found.nans != 0));
    }
    PyBuffer_Release(&data);
    return result;
}

static PyObject *py_checksums(PyObject *module, PyObject *args) {
    Py_buffer out, data, bounds;
    if (!PyArg_ParseTuple(args, "w*y*y*", &out, &data, &bounds)) return NULL;
    bool valid = bounds.len == 2 * out.len;
    PyThreadState *thread = release_gil(data.len);
    for (Py_ssize_t i = 0; valid && i < out.len / 8; i++) {
        const u64 *row = (const u64 *)bounds.buf + 2 * i;
        uint64_t start = row[0], stop = row[1];
        valid = start <= stop && stop <= (uint64_t)data.len;
        if (valid) ((u64 *)out.buf)[i] = level.checksum((char *)data.buf + start, stop - start, 0);
    }
    regain_gil(thread);
    PyBuffer_Release(&out);
    PyBuffer_Release(&data);
    PyBuffer_Release(&bounds);
    return require(valid, "the bounds do not fit the buffer") ? Py_NewRef(Py_None) : NULL;
}

static PyObject *py_copy(PyObject *module, PyObject *args) {
    Py_buffer out, source;
    if (!PyArg_ParseTuple(args, "w*y*", &out, &source)) return NULL;
    bool valid = require(out.len == source.len, "the buffers' sizes differ");
    if (valid) {
        PyThreadState *thread = release_gil(out.len);
        if (out.len >= STREAM_COPY && apart(&out, &source)) stream(out.buf, source.buf, out.len);
        else memmove(out.buf, source.buf, out.len);
        end_streaming();
        regain_gil(thread);
    }
    PyBuffer_Release(&out);
    PyBuffer_Release(&source);
    return valid ? Py_NewRef(Py_None) : NULL;
}

static PyMethodDef functions[] = {
    {"fold", py_fold, METH_VARARGS},
    {"checksum", py_checksum, METH_VARARGS},
    {"checksums", py_checksums, METH_VARARGS},
    {"scan", py_scan, METH_VARARGS},
    {"copy", py_copy, METH_VARARGS},
    {"limit_level", py_limit_level, METH_VARARGS},
    {NULL},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_kernels", NULL, -1, functions};

PyMODINIT_FUNC PyInit__kernels(void) {
    choose_level(LONG_MAX);
    dtype_name = PyUnicode_InternFromString("dtype");
    return dtype_name ? PyModule_Create(&definition) : NULL;
}
