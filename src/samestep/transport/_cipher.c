/* Records for the links of an event loop. _cipher.pyi documents the functions. */

#define Py_LIMITED_API 0x030B0000
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "_cipher.h"

static void free_cipher(PyObject *capsule) {
    struct cipher *cipher = PyCapsule_GetPointer(capsule, "cipher");
    wipe(cipher);
    PyMem_Free(cipher);
}

static PyObject *py_new(PyObject *module, PyObject *args) {
    unsigned long long encrypt, decrypt, most_records;
    const char *key;
    Py_ssize_t size;
    if (!PyArg_ParseTuple(args, "KKy#K", &encrypt, &decrypt, &key, &size, &most_records)) return NULL;
    if (size != KEY_BYTES) return PyErr_Format(PyExc_ValueError, "a key has %d bytes", KEY_BYTES);
    struct cipher *cipher = PyMem_Malloc(sizeof *cipher);
    if (!cipher) return PyErr_NoMemory();
    *cipher = (struct cipher){(encrypter *)(uintptr_t)encrypt, (decrypter *)(uintptr_t)decrypt,
                              .most_records = most_records};
    memcpy(cipher->key, key, KEY_BYTES);
    PyObject *capsule = PyCapsule_New(cipher, "cipher", free_cipher);
    if (!capsule) PyMem_Free(cipher);
    return capsule;
}

static PyObject *py_seal(PyObject *module, PyObject *args) {
    struct cipher *cipher;
    Py_buffer plain;
    if (!PyArg_ParseTuple(args, "O&y*", as_cipher, &cipher, &plain)) return NULL;
    PyObject *record = PyBytes_FromStringAndSize(NULL, plain.len + TAG_BYTES);
    if (record && !seal_record(cipher, PyBytes_AsString(record), plain.buf, plain.len)) {
        Py_CLEAR(record);
        PyErr_SetString(PyExc_ConnectionError, "the connection's key can seal nothing more");
    }
    PyBuffer_Release(&plain);
    return record;
}

static PyObject *py_open_into(PyObject *module, PyObject *args) {
    struct cipher *cipher;
    Py_buffer plain, record;
    if (!PyArg_ParseTuple(args, "O&w*y*", as_cipher, &cipher, &plain, &record)) return NULL;
    bool sound = record.len == plain.len + TAG_BYTES && open_record(cipher, plain.buf, record.buf, plain.len);
    PyBuffer_Release(&plain);
    PyBuffer_Release(&record);
    return PyBool_FromLong(sound);
}

static PyMethodDef functions[] = {
    {"new", py_new, METH_VARARGS},
    {"seal", py_seal, METH_VARARGS},
    {"open_into", py_open_into, METH_VARARGS},
    {NULL},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_cipher", NULL, -1, functions};

PyMODINIT_FUNC PyInit__cipher(void) {
    PyObject *module = PyModule_Create(&definition);
    if (module && (PyModule_AddIntMacro(module, KEY_BYTES) || PyModule_AddIntMacro(module, TAG_BYTES)))
        Py_CLEAR(module);
    return module;
}
