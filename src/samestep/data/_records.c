/* The two loops that run once for each record: finding lines, and reading many byte ranges.
 *
 * No argument, however wrong, reaches memory outside the buffers. _records.pyi documents them.
 */

#define Py_LIMITED_API 0x030B0000
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <errno.h>
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/select.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include "_scan.h"

struct entry { /* table.ENTRY */
    uint64_t offset;
    uint32_t length, checksum;
};

/* ---- Indexing ---- */

static PyObject *checksum(PyObject *module, PyObject *data) {
    Py_buffer view;
    if (PyObject_GetBuffer(data, &view, PyBUF_SIMPLE)) return NULL;
    uint32_t crc = crc32c(view.buf, (cursor)view.buf + view.len);
    PyBuffer_Release(&view);
    return PyLong_FromUnsignedLong(crc);
}

static PyObject *scan_lines(PyObject *module, PyObject *args) {
    Py_buffer text, out;
    int json;
    if (!PyArg_ParseTuple(args, "y*w*p", &text, &out, &json)) return NULL;
    struct entry *entries = out.buf;
    size_t count = 0, room = out.len / sizeof *entries;
    cursor start = text.buf, end = start + text.len, next = start;
    int sound = 1;
    while (next < end && count < room && sound) {
        cursor at = next, stop = memchr(at, '\n', end - at);
        next = stop ? stop + 1 : (stop = end);
        while (stop > at && stop[-1] == '\r') stop--;
        while (stop - at >= 3 && !memcmp(at, "\xEF\xBB\xBF", 3)) at += 3;
        if (skip_kind(at, stop, SPACE) == stop) continue;
        sound = json ? is_json(at, stop) : is_text(at, stop);
        entries[count++] = (struct entry){at - start, stop - at, crc32c(at, stop)};
    }
    PyBuffer_Release(&text);
    PyBuffer_Release(&out);
    return Py_BuildValue("nnN", count, next - start, PyBool_FromLong(sound));
}

/* ---- Reading ---- */

enum { IN_FLIGHT = 64 };                     /* Reads that the disk is asked for at once. */
enum { KEEP = -1, BORROW = -2 };             /* A file that is not open; ranges.py chooses. */
enum { OTHER_SIZE = -1, OTHER_BYTES = -2 }; /* Faults other than an errno. */

struct file { /* ranges.FILE */
    int64_t descriptor, size, name;
};

struct request {
    struct file *file;
    const char *path;
    struct entry entry;
    char *into;
    int descriptor, fault;
    size_t done;
};

static int acquire(struct request *r) {
    if ((r->descriptor = r->file->descriptor) >= 0) return 0;
    struct stat status;
    r->descriptor = open(r->path, O_RDONLY | O_CLOEXEC | O_NONBLOCK);
    if (r->descriptor < 0 || fstat(r->descriptor, &status)) return errno;
    if (status.st_size != r->file->size) return OTHER_SIZE;
    if (r->file->descriptor == KEEP) {
        /* Leave the low numbers to the program, since select() works with no others. */
        int high = fcntl(r->descriptor, F_DUPFD_CLOEXEC, FD_SETSIZE);
        if (high >= 0) close(r->descriptor);
        r->file->descriptor = r->descriptor = high >= 0 ? high : r->descriptor;
    }
    return 0;
}

/* Takes what the page cache has, and sets the disk going on the rest without waiting for it. */
static int begin(struct request *r) {
    int fault = acquire(r);
    if (fault || !r->entry.length) return fault;
    struct iovec span = {r->into, r->entry.length};
    ssize_t got = preadv2(r->descriptor, &span, 1, r->entry.offset, RWF_NOWAIT);
    r->done = got > 0 ? got : 0;
    if (r->done < r->entry.length)
        posix_fadvise(r->descriptor, r->entry.offset, r->entry.length, POSIX_FADV_WILLNEED);
    return 0;
}

static int finish(struct request *r, int verify) {
    while (r->done < r->entry.length) {
        size_t left = r->entry.length - r->done;
        ssize_t got = pread(r->descriptor, r->into + r->done, left, r->entry.offset + r->done);
        if (got == 0) return OTHER_SIZE;
        if (got < 0 && errno != EINTR) return errno;
        if (got > 0) r->done += got;
    }
    cursor record = (cursor)r->into;
    return verify && crc32c(record, record + r->done) != r->entry.checksum ? OTHER_BYTES : 0;
}

/* Returns the index of the first request that failed, or `count`. */
static size_t serve(struct request *all, size_t count, int verify) {
    size_t failed = count;
    for (size_t first = 0; first < failed; first += IN_FLIGHT) {
        struct request *r, *end = all + (count - first < IN_FLIGHT ? count : first + IN_FLIGHT);
        for (r = all + first; r < end; r++) r->fault = begin(r);
        for (r = all + first; r < end; r++) {
            if (!r->fault) r->fault = finish(r, verify);
            if (r->fault && failed == count) failed = r - all;
            if (r->descriptor >= 0 && r->descriptor != r->file->descriptor) close(r->descriptor);
        }
    }
    return failed;
}

static PyObject *read_ranges(PyObject *module, PyObject *args) {
    Py_buffer files, which, entries;
    PyObject *names, *answer = NULL;
    int verify;
    if (!PyArg_ParseTuple(args, "w*Sy*y*p", &files, &names, &which, &entries, &verify)) return NULL;
    size_t count = entries.len / sizeof(struct entry), failed;
    struct request *all = calloc(count + 1, sizeof *all);
    PyObject *records = all ? PyList_New(count) : PyErr_NoMemory();
    for (size_t i = 0; records && i < count; i++) {
        size_t number = i < which.len / sizeof(int64_t) ? ((int64_t *)which.buf)[i] : -1;
        struct file *known = files.buf;
        if (number >= files.len / sizeof *known ||
            (size_t)known[number].name >= (size_t)PyBytes_Size(names)) {
            PyErr_SetString(PyExc_IndexError, "no such file");
            goto done;
        }
        all[i].file = known + number;
        all[i].path = PyBytes_AsString(names) + all[i].file->name;
        memcpy(&all[i].entry, (struct entry *)entries.buf + i, sizeof(struct entry));
        PyObject *record = PyBytes_FromStringAndSize(NULL, all[i].entry.length);
        if (!record) goto done;
        all[i].into = PyBytes_AsString(record);
        PyList_SetItem(records, i, record);
    }
    if (!records) goto done;
    Py_BEGIN_ALLOW_THREADS
    failed = serve(all, count, verify);
    Py_END_ALLOW_THREADS
    answer = Py_BuildValue("Oni", records, failed, all[failed].fault);
done:
    Py_XDECREF(records);
    free(all);
    PyBuffer_Release(&files);
    PyBuffer_Release(&which);
    PyBuffer_Release(&entries);
    return answer;
}

static PyMethodDef methods[] = {
    {"checksum", checksum, METH_O, NULL},
    {"scan_lines", scan_lines, METH_VARARGS, NULL},
    {"read_ranges", read_ranges, METH_VARARGS, NULL},
    {NULL},
};
static struct PyModuleDef module = {PyModuleDef_HEAD_INIT, "_records", NULL, 0, methods};

PyMODINIT_FUNC PyInit__records(void) {
    prepare_crc();
    return PyModule_Create(&module);
}
