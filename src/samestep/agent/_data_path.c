/* Python's side of the data threads. _data_path.pyi documents the functions.
 *
 * Whatever comes from a socket is checked. The tables that come from Python are trusted.
 */

#define Py_LIMITED_API 0x030B0000
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include <sys/prctl.h>

#include "_engine.h"

#include "_chunks.h"

#include "_sockets.h"

/* An engine is never freed, since its threads never end. */
static int as_engine(PyObject *capsule, void *engine) {
    return (*(void **)engine = PyCapsule_GetPointer(capsule, "engine")) != NULL;
}

static int as_sender(PyObject *capsule, void *sender) {
    return (*(void **)sender = PyCapsule_GetPointer(capsule, "sender")) != NULL;
}

/* The address of a contiguous array, which the caller keeps alive. */
static int as_address(PyObject *array, void *address) {
    Py_buffer view;
    if (PyObject_GetBuffer(array, &view, PyBUF_SIMPLE)) return 0;
    *(void **)address = view.buf;
    PyBuffer_Release(&view);
    return 1;
}

static PyObject *py_new_engine(PyObject *module, PyObject *args) {
    int bell, threads;
    Py_ssize_t room;
    if (!PyArg_ParseTuple(args, "iin", &bell, &threads, &room)) return NULL;
    struct engine *engine = must(calloc(1, sizeof *engine));
    pthread_mutex_init(&engine->lock, NULL);
    pthread_cond_init(&engine->queued, NULL);
    engine->bell = bell;
    engine->room = room;
    engine->thread_count = threads < MAX_THREADS ? threads : MAX_THREADS;
    for (int i = 0; i < engine->thread_count; i++) {
        struct thread *thread = &engine->threads[i];
        struct epoll_event alarm = {EPOLLIN | EPOLLET};
        thread->engine = engine;
        thread->poll = epoll_create1(EPOLL_CLOEXEC);
        thread->alarm = eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK);
        if (epoll_ctl(thread->poll, EPOLL_CTL_ADD, thread->alarm, &alarm))
            return PyErr_SetFromErrno(PyExc_OSError);
    }
    return PyCapsule_New(engine, "engine", NULL);
}

static PyObject *py_serve(PyObject *module, PyObject *args) {
    struct engine *engine;
    int index = -1;
    if (!PyArg_ParseTuple(args, "O&|i", as_engine, &engine, &index)) return NULL;
    PyEval_SaveThread();
    prctl(PR_SET_NAME, "samestep-data");
    if (index < 0) add_for_ever(engine);
    else serve_for_ever(&engine->threads[index]);
    return NULL;
}

/* ---- Connections ---- */

static void abandon_sender(PyObject *capsule) {
    struct sender *sender = PyCapsule_GetPointer(capsule, "sender");
    struct thread *thread = sender->thread;
    sender->closing = true;
    sender->abandoned = true;
    alert(thread);
}

static PyObject *py_new_sender(PyObject *module, PyObject *args) {
    struct engine *engine;
    int index;
    unsigned long long number;
    if (!PyArg_ParseTuple(args, "O&iK", as_engine, &engine, &index, &number)) return NULL;
    struct sender *sender = must(calloc(1, sizeof *sender));
    sender->thread = &engine->threads[index];
    sender->number = number;
    sender->socket = -1;
    LOCK(engine);
    sender->next = sender->thread->senders;
    sender->thread->senders = sender;
    UNLOCK(engine);
    return PyCapsule_New(sender, "sender", abandon_sender);
}

static PyObject *py_connect_sender(PyObject *module, PyObject *args) {
    struct sender *sender;
    int socket;
    struct cipher *cipher;
    if (!PyArg_ParseTuple(args, "O&O&i", as_sender, &sender, as_cipher, &cipher, &socket)) return NULL;
    sender->cipher = take_cipher(cipher);
    sender->socket = socket;
    alert(sender->thread);
    Py_RETURN_NONE;
}

static PyObject *py_close_sender(PyObject *module, PyObject *args) {
    struct sender *sender;
    if (!PyArg_ParseTuple(args, "O&", as_sender, &sender)) return NULL;
    LOCK(sender->thread->engine);
    sender->closing = true;
    UNLOCK(sender->thread->engine);
    alert(sender->thread);
    Py_RETURN_NONE;
}

static PyObject *py_add_receiver(PyObject *module, PyObject *args) {
    struct engine *engine;
    int index, socket;
    unsigned long long peer;
    struct cipher *cipher;
    if (!PyArg_ParseTuple(args, "O&iO&iK", as_engine, &engine, &index, as_cipher, &cipher, &socket, &peer))
        return NULL;
    struct receiver *receiver = must(calloc(1, sizeof *receiver));
    struct thread *thread = &engine->threads[index];
    LOCK(engine);
    *receiver = (struct receiver){true, thread->receivers, socket, peer, take_cipher(cipher),
                                  .reading = UNWATCHED};
    thread->receivers = receiver;
    UNLOCK(engine);
    alert(thread);
    Py_RETURN_NONE;
}

/* ---- Reductions ---- */

static void free_task(struct task *task) {
    for (size_t i = 0; i < task->chunk_count; i++) {
        free_buffers(task->chunks[i].received);
        free(task->chunks[i].compressed);
        free(task->chunks[i].arrived);
    }
    free(task->own);
    free(task->senders);
    Py_XDECREF(task->owner);
    free(task);
}

static bool read_lists(struct task *task, PyObject *own, PyObject *senders) {
    task->own = must(calloc(PyList_Size(own) + 1, sizeof *task->own));
    task->senders = must(calloc(PyList_Size(senders) + 1, sizeof *task->senders));
    for (Py_ssize_t i = 0; i < PyList_Size(own); i++)
        if (!as_address(PyList_GetItem(own, i), &task->own[i])) return false;
    for (Py_ssize_t i = 0; i < PyList_Size(senders); i++) {
        PyObject *sender = PyList_GetItem(senders, i);
        if (sender != Py_None && !as_sender(sender, &task->senders[i])) return false;
    }
    return true;
}

/* The caller holds the lock. Returns how many chunks it has queued for the adding threads. */
static size_t begin_task(struct engine *engine, struct task *task) {
    size_t queued = 0;
    task->next = engine->tasks;
    engine->tasks = task;
    for (size_t i = 0; i < task->chunk_count; i++)
        if (claim(&task->chunks[i])) queue(engine, &task->chunks[i]), queued++;
    for (struct buffer **at = &engine->early, *buffer; (buffer = *at);) {
        if (!is_for(task, &buffer->header)) {
            at = &buffer->next;
            continue;
        }
        *at = buffer->next;
        engine->room += room_for(&buffer->header);
        if (fits(task, &buffer->header)) {
            struct chunk *chunk = take(task, buffer);
            if (chunk) queue(engine, chunk), queued++;
        } else {
            report_damage(engine, &buffer->header, buffer->peer);
            free(buffer);
        }
    }
    give_room(engine, 0); /* A chunk of this task needs none. */
    return queued;
}

static PyObject *py_start(PyObject *module, PyObject *args) {
    struct engine *engine;
    struct task given = {.users = 1};
    const struct route *routes;
    PyObject *owner, *own, *senders;
    if (!PyArg_ParseTuple(args, "O&O(KKKK)(LLLLL)(nO&O&O&O&)O!O&O&O!pL", as_engine, &engine, &owner,
                          &given.view, &given.step, &given.key, &given.me,
                          &given.op, &given.partial, &given.result_type, &given.divisor, &given.stripes,
                          &given.chunk_count, as_address, &routes, as_address, &given.folds,
                          as_address, &given.inputs, as_address, &given.children,
                          &PyList_Type, &own, as_address, &given.result, as_address, &given.heard_at,
                          &PyList_Type, &senders, &given.compresses, &given.unread))
        return NULL;
    struct task *task = must(calloc(1, sizeof *task + given.chunk_count * sizeof(struct chunk)));
    *task = given;
    task->owner = Py_NewRef(owner);
    task->unfinished = task->chunk_count;
    for (size_t i = 0, places = PyList_Size(senders) / task->stripes; i < task->chunk_count; i++) {
        task->chunks[i] = (struct chunk){task, &routes[i], .missing = routes[i].sources};
        if (routes[i].sources) task->chunks[i].arrived = must(calloc(places, sizeof(bool)));
    }
    if (!read_lists(task, own, senders)) return free_task(task), NULL;
    LOCK(engine);
    size_t queued = begin_task(engine, task);
    UNLOCK(engine);
    for (Py_ssize_t i = 0; i < PyList_Size(senders); i++)
        if (task->senders[i]) alert(task->senders[i]->thread);
    if (queued > 1) pthread_cond_broadcast(&engine->queued);
    else if (queued) pthread_cond_signal(&engine->queued);
    Py_RETURN_NONE;
}

static PyObject *py_cancel(PyObject *module, PyObject *args) {
    struct engine *engine;
    PyObject *owner;
    if (!PyArg_ParseTuple(args, "O&O", as_engine, &engine, &owner)) return NULL;
    LOCK(engine);
    struct task **at = &engine->tasks, *task;
    while ((task = *at) && task->owner != owner) at = &task->next;
    if (task) {
        *at = task->next;
        task->cancelled = true;
        release(engine, task);
    }
    UNLOCK(engine);
    Py_RETURN_NONE;
}

static PyObject *py_move_to(PyObject *module, PyObject *args) {
    struct engine *engine;
    unsigned long long view, step;
    if (!PyArg_ParseTuple(args, "O&KK", as_engine, &engine, &view, &step)) return NULL;
    LOCK(engine);
    engine->view = view;
    engine->step = step;
    for (struct buffer **at = &engine->early, *buffer; (buffer = *at);) {
        if (!is_old(engine, &buffer->header)) {
            at = &buffer->next;
            continue;
        }
        *at = buffer->next;
        engine->room += room_for(&buffer->header);
        free(buffer);
    }
    give_room(engine, 0); /* A chunk that has become old needs none. */
    UNLOCK(engine);
    Py_RETURN_NONE;
}

static PyObject *py_news(PyObject *module, PyObject *args) {
    struct engine *engine;
    eventfd_t rings;
    if (!PyArg_ParseTuple(args, "O&", as_engine, &engine)) return NULL;
    LOCK(engine);
    struct news *news = engine->news;
    engine->news = NULL;
    if (news) eventfd_read(engine->bell, &rings);
    UNLOCK(engine);
    PyObject *list = must(PyList_New(0));
    for (struct news *next; news; news = next) {
        if (news->kind == RELEASED) free_task(news->task);
        else {
            PyObject *item = must(Py_BuildValue("iOKKK", news->kind, news->task ? news->task->owner : Py_None,
                                                news->first, news->second, news->peer));
            if (PyList_Append(list, item)) must(NULL);
            Py_DECREF(item);
        }
        next = news->next;
        free(news);
    }
    return list;
}

static PyObject *py_moves(PyObject *module, PyObject *args) {
    struct engine *engine;
    if (!PyArg_ParseTuple(args, "O&", as_engine, &engine)) return NULL;
    return PyLong_FromUnsignedLong(engine->moves);
}

static PyMethodDef functions[] = {
    {"new_engine", py_new_engine, METH_VARARGS},
    {"serve", py_serve, METH_VARARGS},
    {"new_sender", py_new_sender, METH_VARARGS},
    {"connect_sender", py_connect_sender, METH_VARARGS},
    {"close_sender", py_close_sender, METH_VARARGS},
    {"add_receiver", py_add_receiver, METH_VARARGS},
    {"start", py_start, METH_VARARGS},
    {"cancel", py_cancel, METH_VARARGS},
    {"move_to", py_move_to, METH_VARARGS},
    {"news", py_news, METH_VARARGS},
    {"moves", py_moves, METH_VARARGS},
    {NULL},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_data_path", NULL, -1, functions};

PyMODINIT_FUNC PyInit__data_path(void) {
    choose_level(LONG_MAX);
    return PyModule_Create(&definition);
}
