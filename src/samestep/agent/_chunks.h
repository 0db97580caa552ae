/* The life of a chunk: it is computed once its inputs are there, and then sent on.
 *
 * This only follows a plan's tables. protocol/member/reduction.py follows the same plan in Python,
 * for small reductions. A parcel, a queued chunk and a thread at work each count as one of the
 * task's users, so a cancelled task's memory is given back only when nothing can touch it any more.
 */

static const char *payload_from(const struct buffer *received, int64_t place) {
    while (received->header.sender != (uint64_t)place) received = received->next;
    return received->data;
}

static const char *input_of(const struct chunk *chunk, const struct input_row *input) {
    int64_t holder = input->holder;
    return input->offset +
           (holder < 0 ? payload_from(chunk->received, ~holder) : chunk->task->own[holder]);
}

static uint64_t run_fold(const struct chunk *chunk, const struct fold_row *row, char *out) {
    const struct task *task = chunk->task;
    const char **inputs = must(malloc(row->inputs * (sizeof(char *) + 2)));
    uint8_t *types = (uint8_t *)(inputs + row->inputs), *merges = types + row->inputs;
    for (int64_t i = 0; i < row->inputs; i++) {
        const struct input_row *input = &task->inputs[row->first_input + i];
        inputs[i] = input_of(chunk, input);
        types[i] = input->type;
        merges[i] = input->merges;
    }
    bool final = chunk->route->parent == NOBODY;
    struct fold job = {
        .out = out + row->offset, .inputs = inputs, .types = types, .merges = merges,
        .count = row->inputs, .length = row->length, .op = task->op, .partial = task->partial,
        .result = final ? task->result_type : task->partial, .divisor = final ? task->divisor : 0,
        .offset = final ? chunk->route->offset : 0,
        .stream = final && !chunk->route->children, /* What is sent on should stay in the cache. */
    };
    uint64_t sum = fold_exactly(&job);
    free(inputs);
    return sum;
}

/* Fills `out` with the chunk's result, or its payload for the parent. Returns the checksum. */
static uint64_t compute(struct engine *engine, struct chunk *chunk, char *out) {
    const struct task *task = chunk->task;
    const struct route *route = chunk->route;
    uint64_t sum = 0;
    for (int64_t i = 0; i < route->folds; i++) {
        const struct fold_row *row = &task->folds[route->first_fold + i];
        if (task->op != COPY) sum = run_fold(chunk, row, out);
        else memcpy(out + row->offset, input_of(chunk, &task->inputs[row->first_input]), row->length);
    }
    if (task->op == COPY || route->folds != 1)
        sum = level.checksum(out, route->payload_size, route->parent == NOBODY ? route->offset : 0);
    free_buffers(chunk->received);
    chunk->received = NULL;
    engine->moves++;
    return sum;
}

/* The payload for the parent, if it is part of a contribution and needs no work. Or else NULL. */
static const char *ready_made(const struct chunk *chunk) {
    const struct task *task = chunk->task;
    if (chunk->route->folds != 1 || chunk->route->sources) return NULL;
    const struct fold_row *row = &task->folds[chunk->route->first_fold];
    const struct input_row *input = &task->inputs[row->first_input];
    bool as_is = row->inputs == 1 && (task->op == COPY || input->type == task->partial);
    return as_is ? input_of(chunk, input) : NULL;
}

/* ---- The caller holds the lock. ---- */

static void send_to(struct chunk *chunk, int64_t place, bool is_result) {
    struct task *task = chunk->task;
    struct sender *sender = task->senders[place * task->stripes + chunk->route->stripe];
    if (sender->closing) return;
    struct parcel *parcel = must(malloc(sizeof *parcel));
    *parcel = (struct parcel){.chunk = chunk, .is_result = is_result};
    task->users++;
    APPEND(sender->first, sender->last, parcel);
}

static void queue(struct engine *engine, struct chunk *chunk) {
    chunk->task->users++;
    APPEND(engine->ready, engine->last_ready, chunk);
}

/* Whether the chunk has all its inputs now, and this machine owns it and so must compute it.
 * A payload for the parent is computed only when the link can take it, so it leaves from the cache.
 */
static bool claim(struct chunk *chunk) {
    if (chunk->missing || chunk->claimed) return false;
    chunk->claimed = true;
    if (chunk->route->parent == NOBODY) return true;
    if (chunk->route->has_leaves) send_to(chunk, chunk->route->parent, false);
    return false;
}

/* No header, even a faulty peer's, may get at a result that is, or can become, final. */
static bool fits(const struct task *task, const struct header *header) {
    if (header->index >= task->chunk_count) return false;
    const struct chunk *chunk = &task->chunks[header->index];
    const struct route *route = chunk->route;
    if (header->is_result)
        return !chunk->placed && route->parent != NOBODY && header->sender == (uint64_t)route->parent &&
               header->size == (uint64_t)route->size && header->offset == (uint64_t)route->offset;
    const int64_t *source = task->children + route->first_child + route->children;
    for (int64_t i = 0; i < route->sources; i++, source += 2)
        if (header->sender == (uint64_t)source[0])
            return header->size == (uint64_t)source[1] && !chunk->arrived[header->sender];
    return false;
}

static void report_damage(struct engine *engine, const struct header *header, uint64_t peer) {
    tell(engine, (struct news){.kind = DAMAGED, .first = header->view, .second = header->step,
                               .peer = peer});
}

/* Takes a sound payload that fits. Returns its chunk, if `complete` should be called. */
static struct chunk *take(struct task *task, struct buffer *buffer) {
    struct chunk *chunk = &task->chunks[buffer->header.index];
    buffer->next = chunk->received;
    chunk->received = buffer;
    if (buffer->header.is_result) return chunk->placed = true, chunk;
    chunk->arrived[buffer->header.sender] = true;
    chunk->missing--;
    return claim(chunk) ? chunk : NULL;
}

static bool is_for(const struct task *task, const struct header *header) {
    return task->key == header->key && task->view == header->view && task->step == header->step;
}

static struct task *task_for(const struct engine *engine, const struct header *header) {
    struct task *task = engine->tasks;
    while (task && !is_for(task, header)) task = task->next;
    return task;
}

static bool is_old(const struct engine *engine, const struct header *header) {
    return header->view < engine->view || (header->view == engine->view && header->step < engine->step);
}

/* The bytes that an early chunk takes. */
static size_t room_for(const struct header *header) {
    size_t most = SIZE_MAX - sizeof(struct buffer);
    return sizeof(struct buffer) + (header->size < most ? header->size : most);
}

/* ---- The caller is one of the task's users, and does not hold the lock. ---- */

static void alert_sender(const struct chunk *chunk, int64_t place) {
    const struct task *task = chunk->task;
    alert(task->senders[place * task->stripes + chunk->route->stripe]->thread);
}

/* The chunk's result is in its place. This ends the caller's use of the task. */
static void finish(struct engine *engine, struct chunk *chunk, uint64_t checksum) {
    struct task *task = chunk->task;
    const struct route *route = chunk->route;
    const int64_t *children = task->children + route->first_child;
    chunk->checksum = checksum;
    if (task->compresses && route->children)
        chunk->compressed = compress(task->result + route->offset, route->size);
    LOCK(engine);
    if (!task->cancelled) {
        for (int64_t i = 0; i < route->children; i++) send_to(chunk, children[i], true);
        if (route->parent != NOBODY) task->heard_at[route->parent] = now();
        else note_read(engine, task);
        task->checksum += checksum;
        if (!--task->unfinished)
            tell(engine, (struct news){.kind = DONE, .task = task, .first = task->checksum});
    }
    if (route->children) {
        UNLOCK(engine);
        for (int64_t i = 0; i < route->children; i++) alert_sender(chunk, children[i]);
        LOCK(engine);
    }
    release(engine, task);
    UNLOCK(engine);
}

/* Computes the result, or copies one that came before the reduction began here. */
static void complete(struct engine *engine, struct chunk *chunk) {
    char *out = chunk->task->result + chunk->route->offset;
    if (chunk->route->parent == NOBODY) {
        finish(engine, chunk, compute(engine, chunk, out));
        return;
    }
    memcpy(out, chunk->received->data, chunk->route->size);
    uint64_t checksum = chunk->received->header.checksum;
    free_buffers(chunk->received);
    chunk->received = NULL;
    finish(engine, chunk, checksum);
}

/* The loop of a thread that has no sockets. It takes the chunks that are ready from the start. */
static void add_for_ever(struct engine *engine) {
    for (;;) {
        LOCK(engine);
        while (!engine->ready) pthread_cond_wait(&engine->queued, &engine->lock);
        struct chunk *chunk = engine->ready;
        engine->ready = chunk->next;
        bool cancelled = chunk->task->cancelled;
        if (cancelled) release(engine, chunk->task);
        UNLOCK(engine);
        if (!cancelled) complete(engine, chunk);
    }
}
