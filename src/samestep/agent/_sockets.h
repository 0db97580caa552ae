/* The loop of a thread that has sockets. A connection carries chunks one way, in order.
 *
 * The event loop makes each connection and checks its handshake. Only then does a thread get it.
 * A socket gets one chunk's work at a turn, so that none of a thread's sockets holds up the others.
 */

enum { MAX_PAYLOAD = 1 << 30 };

struct receiver {
    bool incoming; /* True. */
    int socket;
    struct header header, next_header;
    size_t header_bytes, payload_bytes; /* How much has come of `next_header`, and of the payload. */
    bool in_payload;
    struct chunk *chunk;   /* Set if the payload goes straight into this chunk's result. */
    struct buffer *buffer; /* Otherwise it goes here. */
    struct buffer *compressed; /* A compressed payload goes here first. */
};

static uint64_t guard_of(const struct header *header) {
    return level.checksum((const char *)header, offsetof(struct header, guard), 0);
}

/* ---- Sending ---- */

/* Keeps count of the time during which some socket is full, since the wire sets the pace then. */
static void set_blocked(struct engine *engine, struct sender *sender, bool blocked) {
    if (sender->blocked == blocked) return;
    sender->blocked = blocked;
    LOCK(engine);
    if (blocked && !engine->blocked_senders++) engine->blocked_since = now();
    if (!blocked && !--engine->blocked_senders) engine->blocked_s += now() - engine->blocked_since;
    UNLOCK(engine);
}

static void end_parcel(struct engine *engine, struct sender *sender) {
    LOCK(engine);
    release(engine, sender->current->chunk->task);
    UNLOCK(engine);
    free(sender->current);
    free(sender->scratch);
    sender->current = NULL;
    sender->scratch = NULL;
}

/* Takes the next parcel that is still wanted. Returns false if there is none. */
static bool take_parcel(struct engine *engine, struct sender *sender) {
    while (sender->first) {
        LOCK(engine);
        sender->current = sender->first;
        sender->first = sender->current->next;
        bool wanted = !sender->current->chunk->task->cancelled && !sender->closing;
        UNLOCK(engine);
        if (wanted) return true;
        end_parcel(engine, sender);
    }
    return false;
}

static void prepare(struct engine *engine, struct sender *sender) {
    struct chunk *chunk = sender->current->chunk;
    const struct task *task = chunk->task;
    struct header *header = &sender->header;
    struct buffer *compressed = NULL;
    *header = (struct header){task->view, task->step, task->key, chunk - task->chunks, task->me,
                              .is_result = sender->current->is_result};
    if (header->is_result) {
        header->offset = chunk->route->offset;
        header->size = chunk->route->size;
        header->checksum = chunk->checksum;
        sender->payload = task->result + header->offset;
        compressed = chunk->compressed;
    } else {
        header->size = chunk->route->payload_size;
        if ((sender->payload = ready_made(chunk))) {
            header->checksum = level.checksum(sender->payload, header->size, 0);
        } else {
            sender->scratch = new_buffer(header->size);
            header->checksum = compute(engine, chunk, sender->scratch->data);
            sender->payload = sender->scratch->data;
        }
        if (task->compresses && (compressed = compress(engine, sender->payload, header->size))) {
            free(sender->scratch);
            sender->scratch = compressed;
        }
    }
    if (compressed) sender->payload = compressed->data;
    header->wire_size = compressed ? compressed->header.wire_size : header->size;
    header->guard = guard_of(header);
    sender->sent = 0;
}

/* `error` is 0 if the other end closed the connection. */
static void lose(struct engine *engine, struct sender *sender, int error) {
    LOCK(engine);
    if (!sender->closing)
        tell(engine, (struct news){.kind = LOST, .first = sender->number, .second = error});
    sender->closing = true;
    UNLOCK(engine);
}

static void write_some(struct engine *engine, struct sender *sender) {
    size_t head = sizeof sender->header, whole = head + sender->header.wire_size;
    size_t of_head = sender->sent < head ? sender->sent : head;
    struct iovec parts[] = {
        {(char *)&sender->header + of_head, head - of_head},
        {(char *)sender->payload + (sender->sent - of_head), whole - head - (sender->sent - of_head)},
    };
    struct msghdr message = {.msg_iov = parts, .msg_iovlen = 2};
    ssize_t count = sendmsg(sender->socket, &message, MSG_NOSIGNAL | MSG_DONTWAIT);
    if (count < 0 && errno != EAGAIN) {
        if (errno != EINTR) lose(engine, sender, errno);
        return;
    }
    if (count > 0) sender->sent += count, engine->sent_bytes += count;
    if (sender->sent == whole) end_parcel(engine, sender);
    else set_blocked(engine, sender, true);
}

static void close_socket(struct thread *thread, int socket) {
    epoll_ctl(thread->poll, EPOLL_CTL_DEL, socket, NULL); /* A child may have a copy just now. */
    close(socket);
}

/* Does what the sender needs. Returns whether it did any work, so that there may be more. */
static bool tend(struct engine *engine, struct sender *sender) {
    if (sender->closing) {
        int socket = atomic_exchange(&sender->socket, -1);
        if (socket >= 0) close_socket(sender->thread, socket);
        set_blocked(engine, sender, false);
        if (sender->current) end_parcel(engine, sender);
        return take_parcel(engine, sender);
    }
    if (sender->socket < 0 || sender->blocked) return false;
    if (!sender->watched) {
        struct epoll_event event = {EPOLLIN | EPOLLOUT | EPOLLET, {.ptr = sender}};
        sender->watched = true;
        if (epoll_ctl(sender->thread->poll, EPOLL_CTL_ADD, sender->socket, &event))
            lose(engine, sender, errno);
        return true;
    }
    if (!sender->current) {
        if (!take_parcel(engine, sender)) return false;
        prepare(engine, sender);
    }
    write_some(engine, sender);
    return true;
}

static void wake_sender(struct engine *engine, struct sender *sender, uint32_t events) {
    char byte; /* The other end never sends, so there is something to read only at the end. */
    if (events & (EPOLLIN | EPOLLERR | EPOLLHUP))
        lose(engine, sender, recv(sender->socket, &byte, 1, MSG_DONTWAIT) < 0 ? errno : 0);
    set_blocked(engine, sender, false);
}

/* ---- Receiving ---- */

static char *destination(const struct receiver *receiver) {
    const struct chunk *chunk = receiver->chunk;
    return chunk ? chunk->task->result + chunk->route->offset : receiver->buffer->data;
}

static bool begin_payload(struct engine *engine, struct receiver *receiver) {
    struct header *header = &receiver->header;
    *header = receiver->next_header;
    if (header->guard != guard_of(header) || header->size > MAX_PAYLOAD ||
        header->wire_size > header->size)
        return false;
    LOCK(engine);
    struct task *task = header->is_result ? task_for(engine, header) : NULL;
    if (task && fits(task, header)) {
        receiver->chunk = &task->chunks[header->index];
        receiver->chunk->placed = true;
        task->users++;
    }
    UNLOCK(engine);
    if (!receiver->chunk) receiver->buffer = new_buffer(header->size);
    if (header->wire_size < header->size) receiver->compressed = new_buffer(header->wire_size);
    receiver->in_payload = true;
    receiver->header_bytes = receiver->payload_bytes = 0;
    return true;
}

static void drop_payload(struct engine *engine, struct receiver *receiver) {
    if (receiver->chunk) {
        LOCK(engine);
        release(engine, receiver->chunk->task);
        UNLOCK(engine);
    }
    free(receiver->buffer);
    free(receiver->compressed);
    receiver->chunk = NULL;
    receiver->buffer = receiver->compressed = NULL;
    receiver->in_payload = false;
}

/* Hands a payload to its reduction, or keeps it until that begins. */
static void deliver(struct engine *engine, struct buffer *buffer) {
    struct chunk *chunk = NULL;
    LOCK(engine);
    struct task *task = task_for(engine, &buffer->header);
    if (task) {
        uint64_t index = buffer->header.index;
        if ((chunk = take(engine, task, buffer))) task->users++;
        else if (index < task->chunk_count && task->chunks[index].claimed &&
                 task->chunks[index].route->parent != NOBODY)
            alert_sender(&task->chunks[index], task->chunks[index].route->parent);
    } else if (is_old(engine, &buffer->header)) {
        free(buffer);
    } else {
        buffer->next = engine->early;
        engine->early = buffer;
    }
    UNLOCK(engine);
    if (chunk) complete(engine, chunk);
}

static void end_payload(struct engine *engine, struct receiver *receiver) {
    const struct header *header = &receiver->header;
    char *data = destination(receiver);
    if (receiver->compressed)
        expand(engine, receiver->compressed->data, header->wire_size, data, header->size);
    engine->moves++;
    if (level.checksum(data, header->size, header->offset) != header->checksum) {
        LOCK(engine);
        tell(engine, (struct news){.kind = DAMAGED, .first = header->view, .second = header->step});
        UNLOCK(engine);
    } else if (receiver->chunk) {
        finish(engine, receiver->chunk, header->checksum);
        receiver->chunk = NULL;
    } else {
        receiver->buffer->header = *header;
        deliver(engine, receiver->buffer);
        receiver->buffer = NULL;
    }
    drop_payload(engine, receiver);
}

/* Reads up to the end of one payload, and the next header with it. Returns false at the end. */
static bool read_some(struct engine *engine, struct receiver *receiver) {
    for (;;) {
        struct iovec parts[2] = {{}, {(char *)&receiver->next_header + receiver->header_bytes,
                                      sizeof(struct header) - receiver->header_bytes}};
        bool in_payload = receiver->in_payload;
        if (in_payload) {
            char *start = receiver->compressed ? receiver->compressed->data : destination(receiver);
            parts[0].iov_base = start + receiver->payload_bytes;
            parts[0].iov_len = receiver->header.wire_size - receiver->payload_bytes;
        }
        struct msghdr message = {.msg_iov = parts, .msg_iovlen = 2};
        ssize_t count = recvmsg(receiver->socket, &message, MSG_DONTWAIT);
        if (count <= 0) return count && (errno == EAGAIN || errno == EINTR);
        size_t of_payload = (size_t)count < parts[0].iov_len ? (size_t)count : parts[0].iov_len;
        receiver->payload_bytes += of_payload;
        receiver->header_bytes += count - of_payload;
        if (in_payload && of_payload == parts[0].iov_len) end_payload(engine, receiver);
        if (receiver->header_bytes < sizeof(struct header)) return true;
        if (!begin_payload(engine, receiver)) return false;
        if (!receiver->header.wire_size) end_payload(engine, receiver);
        if (in_payload) return true;
    }
}

/* If the connection fails, it is the sender that reports it. */
static void wake_receiver(struct thread *thread, struct receiver *receiver) {
    if (read_some(thread->engine, receiver)) return;
    drop_payload(thread->engine, receiver);
    close_socket(thread, receiver->socket);
    free(receiver);
}

/* ---- The loop ---- */

static void forget_sender(struct thread *thread, struct sender *sender) {
    LOCK(thread->engine);
    struct sender *before = thread->senders;
    while (before != sender && before->next != sender) before = before->next;
    if (before == sender) thread->senders = sender->next;
    else before->next = sender->next;
    UNLOCK(thread->engine);
    free(sender);
}

static void serve_for_ever(struct thread *thread) {
    struct epoll_event events[64];
    for (bool busy = true;;) {
        int count = epoll_wait(thread->poll, events, 64, busy ? 0 : -1);
        thread->alerted = true; /* It is about to look at its senders anyway. */
        for (int i = 0; i < count; i++) {
            bool *incoming = events[i].data.ptr; /* This is NULL for the alarm. */
            if (incoming && *incoming) wake_receiver(thread, events[i].data.ptr);
            else if (incoming) wake_sender(thread->engine, events[i].data.ptr, events[i].events);
        }
        thread->alerted = busy = false;
        for (struct sender *sender = thread->senders, *next; sender; sender = next) {
            bool abandoned = sender->abandoned;
            next = sender->next;
            busy |= tend(thread->engine, sender);
            if (abandoned) forget_sender(thread, sender);
        }
    }
}
