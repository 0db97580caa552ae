/* What must happen at every fork, also at one that a C library makes and Python never sees. */

#define Py_LIMITED_API 0x030B0000
#include <Python.h>
#include <pthread.h>
#include <stdatomic.h>
#include <sys/mman.h>

#define POPULATE_WRITE 23 /* From Linux 5.14. It changes no value, whatever the pages are. */

static atomic_ullong begun;
static _Atomic(void *) kept_start;
static atomic_size_t kept_size;

static void before_fork(void) {
    begun++;
    if (kept_size) madvise(kept_start, kept_size, POPULATE_WRITE);
}

static PyObject *count(PyObject *module, PyObject *unused) {
    return PyLong_FromUnsignedLongLong(begun);
}

static PyObject *keep_at_fork(PyObject *module, PyObject *args) {
    unsigned long long start, size;
    if (!PyArg_ParseTuple(args, "KK", &start, &size)) return NULL;
    kept_size = 0;
    kept_start = (void *)(uintptr_t)start;
    kept_size = size;
    Py_RETURN_NONE;
}

static PyMethodDef methods[] = {
    {"count", count, METH_NOARGS, NULL},
    {"keep_at_fork", keep_at_fork, METH_VARARGS, NULL},
    {NULL},
};
static struct PyModuleDef module = {PyModuleDef_HEAD_INIT, "_forks", NULL, 0, methods};

PyMODINIT_FUNC PyInit__forks(void) {
    return pthread_atfork(before_fork, NULL, NULL) ? PyErr_NoMemory() : PyModule_Create(&module);
}
