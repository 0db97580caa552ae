/* The loop of a thread that has sockets. A connection carries chunks one way, in order.
 *
 * The event loop makes each connection and checks its handshake. Only then does a thread get it.
 * A socket gets one chunk's work at a turn, so that none of a thread's sockets holds up the others.
 */

/* What a receiver does with the next bytes. */
enum reading {
    UNWATCHED, /* Its thread has yet to see it. */
    HEADER,
    NOTHING, /* It has an early chunk's header, and waits for room or for the reduction. */
    PAYLOAD,
    SKIPPED, /* A payload of an attempt that has ended. */
};

struct receiver {
    bool incoming; /* True. */
    struct receiver *next;
    int socket;
    uint64_t peer; /* The id of the agent at the other end. */
    PyObject *seal;
    uint64_t chunks; /* How many have ended. */
    enum reading reading;
    struct header header, next_header;
    size_t header_bytes, payload_bytes; /* How much has come of `next_header`, and of the payload. */
    struct chunk *chunk;       /* Set if the payload goes straight into this chunk's result. */
    struct buffer *buffer;     /* Otherwise it goes here. */
    struct buffer *compressed; /* A compressed payload goes here first. */
    size_t room;               /* What it has taken of the room for early chunks. */
};

static uint64_t guard_of(const struct header *header) {
    return level.checksum((const char *)header, offsetof(struct header, guard), 0);
}

/* ---- Sending ---- */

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
        if (task->compresses && (compressed = compress(sender->payload, header->size))) {
            free(sender->scratch);
            sender->scratch = compressed;
        }
    }
    if (compressed) sender->payload = compressed->data;
    header->wire_size = compressed ? compressed->header.wire_size : header->size;
    header->guard = guard_of(header);
    make_code(header->code, sender->seal, sender->chunks++, header, sender->payload);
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
    if (count > 0) sender->sent += count;
    if (sender->sent == whole) end_parcel(engine, sender);
    else sender->blocked = true;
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
    sender->blocked = false;
}

/* ---- Receiving ---- */

static char *destination(const struct receiver *receiver) {
    const struct chunk *chunk = receiver->chunk;
    return chunk ? chunk->task->result + chunk->route->offset : receiver->buffer->data;
}

/* Decides where the payload of `header` goes. Returns false if it cannot be a chunk. */
static bool begin_payload(struct engine *engine, struct receiver *receiver) {
    const struct header *header = &receiver->header;
    if (header->guard != guard_of(header) || header->wire_size > header->size) return false;
    LOCK(engine);
    struct task *task = task_for(engine, header);
    bool old = !task && is_old(engine, header);
    bool possible = !task || fits(task, header); /* An early one takes only what room there is. */
    receiver->reading = PAYLOAD;
    if (old) {
        receiver->reading = SKIPPED;
    } else if (!possible) {
        report_damage(engine, header, receiver->peer);
    } else if (task && header->is_result) {
        receiver->chunk = &task->chunks[header->index];
        receiver->chunk->placed = true;
        task->users++;
    } else if (!task && room_for(header) <= engine->room) {
        engine->room -= receiver->room = room_for(header);
    } else if (!task) {
        receiver->reading = NOTHING;
        engine->crowded = true;
    }
    UNLOCK(engine);
    if (possible && receiver->reading == PAYLOAD) {
        if (!receiver->chunk) receiver->buffer = new_buffer(header->size);
        if (header->wire_size < header->size) receiver->compressed = new_buffer(header->size + SLACK);
    }
    return possible;
}

static void drop_payload(struct engine *engine, struct receiver *receiver) {
    if (receiver->chunk || receiver->room) {
        LOCK(engine);
        if (receiver->chunk) release(engine, receiver->chunk->task);
        give_room(engine, receiver->room);
        UNLOCK(engine);
    }
    free(receiver->buffer);
    free(receiver->compressed);
    receiver->chunk = NULL;
    receiver->buffer = receiver->compressed = NULL;
    receiver->room = 0;
}

/* Hands a payload to its reduction, or keeps it until that begins. Returns false for a misfit. */
static bool deliver(struct engine *engine, struct receiver *receiver) {
    const struct header *header = &receiver->header;
    struct chunk *chunk = NULL;
    receiver->buffer->header = *header;
    receiver->buffer->peer = receiver->peer;
    LOCK(engine);
    struct task *task = task_for(engine, header);
    bool misfit = task && !fits(task, header);
    if (misfit) {
        report_damage(engine, header, receiver->peer);
    } else if (task) {
        struct chunk *taker = &task->chunks[header->index];
        if ((chunk = take(task, receiver->buffer))) task->users++;
        else if (taker->claimed && taker->route->has_leaves) alert_sender(taker, taker->route->parent);
        receiver->buffer = NULL;
    } else if (receiver->room && !is_old(engine, header)) { /* Or its reduction has ended. */
        receiver->buffer->next = engine->early;
        engine->early = receiver->buffer;
        receiver->buffer = NULL;
        receiver->room = 0;
    }
    UNLOCK(engine);
    if (chunk) complete(engine, chunk);
    return !misfit;
}

/* Checks the code, expands the payload if it is compressed, and checks its sum. */
static bool is_sound(const struct receiver *receiver) {
    const struct header *header = &receiver->header;
    char *data = destination(receiver), *wire = receiver->compressed ? receiver->compressed->data : data;
    unsigned char code[CODE_BYTES];
    volatile unsigned char difference = 0; /* The time taken must not show where they differ. */
    make_code(code, receiver->seal, receiver->chunks, header, wire);
    for (int i = 0; i < CODE_BYTES; i++) difference |= code[i] ^ header->code[i];
    if (difference) return false;
    if (receiver->compressed) level.expand(data, header->size, (uint8_t *)wire, header->wire_size);
    return level.checksum(data, header->size, header->offset) == header->checksum;
}

/* Returns false if the payload was no chunk of its reduction. */
static bool end_payload(struct engine *engine, struct receiver *receiver) {
    const struct header *header = &receiver->header;
    bool fitted = true;
    if (receiver->reading == PAYLOAD) {
        if (!is_sound(receiver)) {
            LOCK(engine);
            report_damage(engine, header, receiver->peer);
            UNLOCK(engine);
        } else if (receiver->chunk) {
            finish(engine, receiver->chunk, header->checksum);
            receiver->chunk = NULL;
        } else {
            fitted = deliver(engine, receiver);
        }
    }
    drop_payload(engine, receiver);
    receiver->reading = HEADER;
    receiver->chunks++;
    return fitted;
}

/* Where the rest of the payload goes. A skipped one goes to `bin`, a part at a time. */
static struct iovec rest_of_payload(const struct receiver *receiver, char *bin, size_t bin_size) {
    size_t left = receiver->header.wire_size - receiver->payload_bytes;
    if (receiver->reading == HEADER) return (struct iovec){};
    if (receiver->reading == SKIPPED) return (struct iovec){bin, left < bin_size ? left : bin_size};
    char *start = receiver->compressed ? receiver->compressed->data : destination(receiver);
    return (struct iovec){start + receiver->payload_bytes, left};
}

/* Reads up to the end of one payload, and the next header with it. Returns false at the end. */
static bool read_some(struct engine *engine, struct receiver *receiver) {
    char bin[16 << 10];
    for (bool ended_one = false;;) {
        bool in_payload = receiver->reading != HEADER;
        size_t left = in_payload ? receiver->header.wire_size - receiver->payload_bytes : 0;
        if (in_payload && !left) {
            if (!end_payload(engine, receiver)) return false;
            ended_one = true;
        } else if (!in_payload && receiver->header_bytes == sizeof(struct header)) {
            receiver->header = receiver->next_header;
            receiver->header_bytes = receiver->payload_bytes = 0;
            if (!begin_payload(engine, receiver)) return false;
            if (receiver->reading == NOTHING) return true;
        } else if (ended_one) {
            return true;
        } else {
            struct iovec parts[] = {rest_of_payload(receiver, bin, sizeof bin),
                                    {(char *)&receiver->next_header + receiver->header_bytes,
                                     sizeof(struct header) - receiver->header_bytes}};
            struct msghdr message = {.msg_iov = parts, .msg_iovlen = parts[0].iov_len < left ? 1 : 2};
            ssize_t count = recvmsg(receiver->socket, &message, MSG_DONTWAIT);
            if (count <= 0) return count && (errno == EAGAIN || errno == EINTR);
            size_t of_payload = (size_t)count < left ? (size_t)count : left;
            receiver->payload_bytes += of_payload;
            receiver->header_bytes += count - of_payload;
            if (receiver->reading == PAYLOAD) engine->moves++;
            if (of_payload < left) return true;
        }
    }
}

static bool watch(struct thread *thread, struct receiver *receiver, int change) {
    struct epoll_event event = {EPOLLIN, {.ptr = receiver}};
    return !epoll_ctl(thread->poll, change, receiver->socket, &event);
}

/* If the connection fails, it is the sender that reports it. */
static void end_receiver(struct thread *thread, struct receiver *receiver) {
    drop_payload(thread->engine, receiver);
    close_socket(thread, receiver->socket);
    LOCK(thread->engine);
    UNLINK(thread->receivers, receiver);
    UNLOCK(thread->engine);
    drop_seal(receiver->seal);
    free(receiver);
}

static void wake_receiver(struct thread *thread, struct receiver *receiver) {
    if (!read_some(thread->engine, receiver)) end_receiver(thread, receiver);
    else if (receiver->reading == NOTHING) watch(thread, receiver, EPOLL_CTL_DEL);
}

/* Acts on what has changed in the engine, since no byte may come to wake the receiver. */
static void tend_receiver(struct thread *thread, struct receiver *receiver) {
    if (receiver->reading == UNWATCHED) {
        receiver->reading = HEADER;
        if (!watch(thread, receiver, EPOLL_CTL_ADD)) end_receiver(thread, receiver);
    } else if (receiver->chunk && receiver->chunk->task->cancelled) {
        drop_payload(thread->engine, receiver);
        receiver->reading = SKIPPED;
    } else if (receiver->reading == NOTHING) {
        if (!begin_payload(thread->engine, receiver)) end_receiver(thread, receiver);
        else if (receiver->reading == NOTHING) return;
        else if (watch(thread, receiver, EPOLL_CTL_ADD)) wake_receiver(thread, receiver);
        else end_receiver(thread, receiver);
    }
}

/* ---- The loop ---- */

static void forget_sender(struct thread *thread, struct sender *sender) {
    LOCK(thread->engine);
    UNLINK(thread->senders, sender);
    UNLOCK(thread->engine);
    drop_seal(sender->seal);
    free(sender);
}

static void serve_for_ever(struct thread *thread) {
    struct epoll_event events[64];
    for (bool busy = true;;) {
        int count = epoll_wait(thread->poll, events, 64, busy ? 0 : -1);
        thread->alerted = true; /* It is about to look at its sockets anyway. */
        for (int i = 0; i < count; i++) {
            bool *incoming = events[i].data.ptr; /* This is NULL for the alarm. */
            if (incoming && *incoming) wake_receiver(thread, events[i].data.ptr);
            else if (incoming) wake_sender(thread->engine, events[i].data.ptr, events[i].events);
        }
        thread->alerted = busy = false;
        for (struct receiver *receiver = thread->receivers, *next; receiver; receiver = next) {
            next = receiver->next;
            tend_receiver(thread, receiver);
        }
        for (struct sender *sender = thread->senders, *next; sender; sender = next) {
            bool abandoned = sender->abandoned;
            next = sender->next;
            busy |= tend(thread->engine, sender);
            if (abandoned) forget_sender(thread, sender);
        }
    }
}
