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
    struct cipher cipher;
    enum reading reading;
    struct header header;
    char next_header[HEADER_RECORD_BYTES];
    struct buffer *payload;
    size_t header_bytes, payload_bytes; /* How much has come of those two records. */
    size_t room;                        /* What it has taken of the room for early chunks. */
};

/* ---- Sending ---- */

/* A partial sum of only zeros, as of slots that have no gradient, travels as its header alone. */
static bool is_blank(const char *data, size_t size) {
    return size && !data[0] && !memcmp(data, data + 1, size - 1);
}

/* Makes the parcel's two records, which need none of its task's memory. Returns false if it cannot. */
static bool prepare(struct engine *engine, struct sender *sender, const struct parcel *parcel) {
    struct chunk *chunk = parcel->chunk;
    const struct task *task = chunk->task;
    struct header header = {task->view, task->step, task->key, chunk - task->chunks, task->me,
                            .is_result = parcel->is_result};
    struct buffer *scratch = NULL, *compressed = NULL;
    const char *plain;
    if (header.is_result) {
        header.offset = chunk->route->offset;
        header.size = chunk->route->size;
        header.checksum = chunk->checksum;
        plain = task->result + header.offset;
        compressed = chunk->compressed;
    } else {
        header.size = chunk->route->payload_size;
        if ((plain = ready_made(chunk))) {
            header.checksum = level.checksum(plain, header.size, 0);
        } else {
            scratch = new_buffer(header.size);
            header.checksum = compute(engine, chunk, scratch->data);
            plain = scratch->data;
        }
        if (is_blank(plain, header.size)) (compressed = new_buffer(0))->header.wire_size = 0;
        else if (task->compresses) compressed = compress(plain, header.size);
        if (compressed) {
            free(scratch);
            scratch = compressed;
        }
    }
    if (compressed) plain = compressed->data;
    header.wire_size = compressed ? compressed->header.wire_size : header.size;
    sender->payload = scratch ? scratch : new_buffer(header.wire_size);
    sender->payload->header = header;
    sender->sent = 0;
    return seal_record(&sender->cipher, sender->header, &header, sizeof header) &&
           seal_record(&sender->cipher, sender->payload->data, plain, header.wire_size);
}

static void drop_records(struct sender *sender) {
    free(sender->payload);
    sender->payload = NULL;
}

/* `error` is 0 if the other end closed the connection. */
static void lose(struct engine *engine, struct sender *sender, int error) {
    LOCK(engine);
    if (!sender->closing)
        tell(engine, (struct news){.kind = LOST, .first = sender->number, .second = error});
    sender->closing = true;
    UNLOCK(engine);
}

/* Takes parcels until it has the records of one that is still wanted. Returns whether it has. */
static bool take_parcel(struct engine *engine, struct sender *sender) {
    while (!sender->payload && sender->first) {
        LOCK(engine);
        struct parcel *parcel = sender->first;
        sender->first = parcel->next;
        bool wanted = !parcel->chunk->task->cancelled && !sender->closing;
        UNLOCK(engine);
        if (wanted && !prepare(engine, sender, parcel)) {
            drop_records(sender);
            lose(engine, sender, EKEYEXPIRED);
        }
        LOCK(engine);
        struct chunk *chunk = parcel->chunk;
        struct buffer *used_up = NULL;
        if (parcel->is_result && ++chunk->passed_on == chunk->route->children)
            used_up = chunk->compressed, chunk->compressed = NULL;
        if (!parcel->is_result) note_read(engine, chunk->task);
        release(engine, chunk->task);
        UNLOCK(engine);
        free(used_up);
        free(parcel);
    }
    return sender->payload;
}

static void write_some(struct engine *engine, struct sender *sender) {
    size_t head = sizeof sender->header, whole = head + sender->payload->header.wire_size + TAG_BYTES;
    size_t of_head = sender->sent < head ? sender->sent : head;
    struct iovec parts[] = {
        {sender->header + of_head, head - of_head},
        {sender->payload->data + (sender->sent - of_head), whole - head - (sender->sent - of_head)},
    };
    struct msghdr message = {.msg_iov = parts, .msg_iovlen = 2};
    ssize_t count = sendmsg(sender->socket, &message, MSG_NOSIGNAL | MSG_DONTWAIT);
    if (count < 0 && errno != EAGAIN) {
        if (errno != EINTR) lose(engine, sender, errno);
        return;
    }
    if (count > 0) sender->sent += count;
    if (sender->sent == whole) drop_records(sender);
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
        drop_records(sender);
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
    if (!take_parcel(engine, sender)) return false;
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

/* Returns false, so that the connection is closed. */
static bool refuse(struct engine *engine, const struct receiver *receiver) {
    LOCK(engine);
    struct header unread = {engine->view, engine->step};
    report_damage(engine, receiver->reading == HEADER ? &unread : &receiver->header, receiver->peer);
    UNLOCK(engine);
    return false;
}

/* Decides what becomes of the payload of `header`. Returns false if it cannot be a chunk. */
static bool begin_payload(struct engine *engine, struct receiver *receiver) {
    const struct header *header = &receiver->header;
    if (header->wire_size > header->size) return false;
    LOCK(engine);
    struct task *task = task_for(engine, header);
    bool misfit = task && !fits(task, header); /* An early one takes only what room there is. */
    receiver->reading = PAYLOAD;
    if (!task && is_old(engine, header)) {
        receiver->reading = SKIPPED;
    } else if (!task && room_for(header) <= engine->room) {
        engine->room -= receiver->room = room_for(header);
    } else if (!task) {
        receiver->reading = NOTHING;
        engine->crowded = true;
    }
    UNLOCK(engine);
    if (misfit) return refuse(engine, receiver);
    if (receiver->reading == PAYLOAD)
        receiver->payload = new_buffer(header->size + (header->wire_size < header->size ? SLACK : 0));
    return true;
}

static void drop_payload(struct engine *engine, struct receiver *receiver) {
    if (receiver->room) {
        LOCK(engine);
        give_room(engine, receiver->room);
        UNLOCK(engine);
    }
    free(receiver->payload);
    receiver->payload = NULL;
    receiver->room = 0;
}

/* Hands a payload to its reduction, or keeps it until that begins. Returns false for a misfit. */
static bool deliver(struct engine *engine, struct receiver *receiver) {
    const struct header *header = &receiver->header;
    struct chunk *chunk = NULL;
    receiver->payload->header = *header;
    receiver->payload->peer = receiver->peer;
    LOCK(engine);
    struct task *task = task_for(engine, header);
    bool misfit = task && !fits(task, header);
    if (misfit) {
        report_damage(engine, header, receiver->peer);
    } else if (task) {
        struct chunk *taker = &task->chunks[header->index];
        if ((chunk = take(task, receiver->payload))) task->users++;
        else if (taker->claimed && taker->route->has_leaves) alert_sender(taker, taker->route->parent);
        receiver->payload = NULL;
    } else if (receiver->room && !is_old(engine, header)) { /* Or its reduction has ended. */
        receiver->payload->next = engine->early;
        engine->early = receiver->payload;
        receiver->payload = NULL;
        receiver->room = 0;
    }
    UNLOCK(engine);
    if (chunk) complete(engine, chunk);
    return !misfit;
}

/* The chunk whose result this is, if its reduction is under way. The caller becomes a user of it. */
static struct chunk *place_result(struct engine *engine, const struct header *header) {
    LOCK(engine);
    struct task *task = task_for(engine, header);
    struct chunk *chunk = task && fits(task, header) ? &task->chunks[header->index] : NULL;
    if (chunk) chunk->placed = true, task->users++;
    UNLOCK(engine);
    return chunk;
}

/* Opens the payload into `out`, expanded if it is compressed. Returns whether it is sound. */
static bool unpack(struct receiver *receiver, char *out) {
    const struct header *header = &receiver->header;
    char *wire = receiver->payload->data;
    bool compressed = header->wire_size < header->size;
    if (!open_record(&receiver->cipher, compressed ? wire : out, wire, header->wire_size)) return false;
    if (!header->wire_size) memset(out, 0, header->size);
    else if (compressed) level.expand(out, header->size, (uint8_t *)wire, header->wire_size);
    return level.checksum(out, header->size, header->offset) == header->checksum;
}

/* Returns false if the payload was damaged, or no chunk of its reduction. */
static bool use_payload(struct engine *engine, struct receiver *receiver) {
    const struct header *header = &receiver->header;
    struct chunk *chunk = header->is_result ? place_result(engine, header) : NULL;
    if (chunk) { /* Nothing reads a chunk's place in the result before `finish`. */
        if (unpack(receiver, chunk->task->result + header->offset))
            return finish(engine, chunk, header->checksum), true;
        LOCK(engine);
        release(engine, chunk->task);
        UNLOCK(engine);
        return refuse(engine, receiver);
    }
    struct buffer *plain = header->wire_size < header->size ? new_buffer(header->size) : receiver->payload;
    bool sound = unpack(receiver, plain->data);
    if (plain != receiver->payload) free(receiver->payload);
    receiver->payload = plain;
    return sound ? deliver(engine, receiver) : refuse(engine, receiver);
}

static bool end_payload(struct engine *engine, struct receiver *receiver) {
    if (receiver->reading == SKIPPED) skip_record(&receiver->cipher);
    else if (!use_payload(engine, receiver)) return false;
    drop_payload(engine, receiver);
    receiver->reading = HEADER;
    return true;
}

/* Where the last `left` bytes of the payload go. A skipped one goes to `bin`, a part at a time. */
static struct iovec rest_of_payload(const struct receiver *receiver, size_t left, char *bin, size_t bin_size) {
    if (receiver->reading != PAYLOAD) return (struct iovec){bin, left < bin_size ? left : bin_size};
    return (struct iovec){receiver->payload->data + receiver->payload_bytes, left};
}

/* Reads up to the end of one payload, and the next header with it. Returns false at the end. */
static bool read_some(struct engine *engine, struct receiver *receiver) {
    char bin[16 << 10];
    for (bool ended_one = false;;) {
        bool in_payload = receiver->reading != HEADER;
        size_t left = in_payload ? receiver->header.wire_size + TAG_BYTES - receiver->payload_bytes : 0;
        if (in_payload && !left) {
            if (!end_payload(engine, receiver)) return false;
            ended_one = true;
        } else if (!in_payload && receiver->header_bytes == HEADER_RECORD_BYTES) {
            if (!open_record(&receiver->cipher, &receiver->header, receiver->next_header, sizeof(struct header)))
                return refuse(engine, receiver);
            receiver->header_bytes = receiver->payload_bytes = 0;
            if (!begin_payload(engine, receiver)) return false;
            if (receiver->reading == NOTHING) return true;
        } else if (ended_one) {
            return true;
        } else {
            struct iovec parts[] = {rest_of_payload(receiver, left, bin, sizeof bin),
                                    {receiver->next_header + receiver->header_bytes,
                                     HEADER_RECORD_BYTES - receiver->header_bytes}};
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
    wipe(&receiver->cipher);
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
    wipe(&sender->cipher);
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
