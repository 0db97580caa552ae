/* Stands in front of libc in a worker, and logs the files that native code reads and writes.
 *
 * It is preloaded, and never imported, so it uses nothing of Python's. Its lines have the form of
 * those in storage/sources.py. See journal/bugs/edited-input-unseen.md.
 */

#define _GNU_SOURCE
#undef _FORTIFY_SOURCE   /* These two would rename the functions that are defined here. */
#undef _FILE_OFFSET_BITS
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdarg.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { MOST_LINES = 100000, DESCRIPTORS = 1 << 16, RECENT = 4096 };

/* libc's function of this name. */
#define NEXT(name) \
    ({ \
        static void *_Atomic found; \
        if (!found) found = dlsym(RTLD_NEXT, #name); \
        (__typeof__(&name))(void *)found; \
    })

static struct log {
    int descriptor;
    ino_t inode; /* A fork may close the descriptor, and give its number to another file. */
    atomic_int lines_left;
} reads, writes;

static _Thread_local bool is_pythons;
static atomic_bool is_unwritten[DESCRIPTORS];
static _Atomic uint64_t recent[RECENT];

static void open_log(struct log *log, int descriptor) {
    struct stat status;
    if (fstat(descriptor, &status)) return;
    log->descriptor = descriptor;
    log->inode = status.st_ino;
    log->lines_left = MOST_LINES;
}

void samestep_listen(int read_log, int write_log) {
    open_log(&reads, read_log);
    open_log(&writes, write_log);
}

void samestep_ignore_reads(void) { reads.lines_left = 0; }

void samestep_ignore_next(void) { is_pythons = true; }

/* A number that follows a file through renames, or 0. An inode's own number is soon used again. */
uint64_t samestep_identity(int folder, const char *path) {
    struct statx status;
    if (statx(folder, path, AT_EMPTY_PATH, STATX_INO | STATX_BTIME, &status)) return 0;
    uint64_t born = (uint64_t)status.stx_btime.tv_sec * 1000000000 + status.stx_btime.tv_nsec;
    return status.stx_ino * 0x9E3779B97F4A7C15 ^ (status.stx_mask & STATX_BTIME ? born : 0);
}

static void append(struct log *log, const char *kind, const char *path, uint64_t value) {
    char line[PATH_MAX + 100], *at = line + sprintf(line, "\n[\"%s\",\"\",\"", kind);
    for (unsigned char each; (each = *path); path++) {
        if (at - line > PATH_MAX) return;
        if (each < ' ' || each == '"' || each == '\\') at += sprintf(at, "\\u%04x", each);
        else *at++ = each;
    }
    at += sprintf(at, "\",%ju]\n", (uintmax_t)value);
    uint64_t hash = 0;
    for (char *each = line; each < at; each++) hash = (hash ^ (unsigned char)*each) * 0x100000001B3;
    if (atomic_exchange(&recent[hash % RECENT], hash) == hash) return;
    struct stat status;
    if (!fstat(log->descriptor, &status) && status.st_ino == log->inode && log->lines_left-- > 0)
        syscall(SYS_write, log->descriptor, line, at - line);
}

static bool find_path(int descriptor, char path[PATH_MAX]) {
    char link[40] = "/proc/self/cwd";
    if (descriptor != AT_FDCWD) sprintf(link, "/proc/self/fd/%d", descriptor);
    ssize_t length = readlink(link, path, PATH_MAX - 2);
    if (length > 0) path[length] = 0;
    return length > 0 && *path == '/';
}

static void note_write(int descriptor, bool is_new) {
    char path[PATH_MAX];
    struct stat status;
    if (fstat(descriptor, &status) || !find_path(descriptor, path)) return;
    append(&writes, "written", S_ISDIR(status.st_mode) ? strcat(path, "/") : path, 0);
    /* It may be a temporary file, which Rust renames without libc. */
    if (is_new) append(&writes, "made", path, samestep_identity(descriptor, ""));
}

static void note_read(int folder, const char *name, struct timespec changed) {
    char path[PATH_MAX] = "";
    if (*name != '/' && !(find_path(folder, path) && strcat(path, "/"))) return;
    uint64_t changed_ns = (uint64_t)changed.tv_sec * 1000000000 + changed.tv_nsec;
    if (strlen(path) + strlen(name) < PATH_MAX)
        append(&reads, "read", strcat(path, name), changed_ns);
}

/* SQLite opens its files for writing even if it only reads them. */
static bool is_sqlites(int descriptor, const char *name) {
    char head[16] = "";
    const char *ending = strrchr(name, '-');
    if (ending && !strcmp(ending, "-wal")) return true;
    return pread(descriptor, head, 16, 0) == 16 && !memcmp(head, "SQLite format 3", 16);
}

static bool is_heard(int result) {
    bool is_native = !is_pythons;
    is_pythons = false;
    return is_native && result >= 0 && writes.lines_left > 0;
}

static int opened(int descriptor, int folder, const char *name, int flags) {
    int error = errno;
    struct stat status;
    if (is_heard(descriptor) && !fstat(descriptor, &status) && S_ISREG(status.st_mode)) {
        bool will_write = flags & (O_WRONLY | O_RDWR);
        bool may_only_read = (flags & (O_RDWR | O_TRUNC | O_EXCL)) == O_RDWR;
        if (may_only_read && descriptor < DESCRIPTORS && is_sqlites(descriptor, name)) {
            is_unwritten[descriptor] = true;
            will_write = false;
        }
        if (will_write) note_write(descriptor, flags & O_EXCL);
        else if (reads.lines_left > 0) note_read(folder, name, status.st_mtim);
    }
    errno = error;
    return descriptor;
}

static int renamed(int result, int folder, const char *name) {
    if (is_heard(result)) {
        int descriptor = syscall(SYS_openat, folder, name, O_PATH | O_NOFOLLOW | O_CLOEXEC);
        note_write(descriptor, false);
        close(descriptor);
    }
    return result;
}

static int writing(int descriptor) {
    if ((unsigned)descriptor < DESCRIPTORS && is_unwritten[descriptor]) {
        is_unwritten[descriptor] = false;
        note_write(descriptor, false);
    }
    return descriptor;
}

#define MODE \
    ({ \
        va_list rest; \
        va_start(rest, flags); \
        int mode = flags & O_CREAT || (flags & O_TMPFILE) == O_TMPFILE ? va_arg(rest, int) : 0; \
        va_end(rest); \
        mode; \
    })

/* Each has a twin that ends in 64. Fortified code calls those that end in _2. */
#define TWINS(bits) \
    int open##bits(const char *name, int flags, ...) { \
        return opened(NEXT(open##bits)(name, flags, MODE), AT_FDCWD, name, flags); \
    } \
    int __open##bits##_2(const char *name, int flags) { \
        return opened(NEXT(__open##bits##_2)(name, flags), AT_FDCWD, name, flags); \
    } \
    int openat##bits(int folder, const char *name, int flags, ...) { \
        return opened(NEXT(openat##bits)(folder, name, flags, MODE), folder, name, flags); \
    } \
    int __openat##bits##_2(int folder, const char *name, int flags) { \
        return opened(NEXT(__openat##bits##_2)(folder, name, flags), folder, name, flags); \
    } \
    int creat##bits(const char *name, mode_t mode) { \
        return opened(NEXT(creat##bits)(name, mode), AT_FDCWD, name, O_WRONLY); \
    } \
    FILE *fopen##bits(const char *name, const char *mode) { \
        FILE *file = NEXT(fopen##bits)(name, mode); \
        int flags = *mode == 'r' && !strchr(mode, '+') ? O_RDONLY : O_WRONLY; \
        opened(file ? fileno(file) : -1, AT_FDCWD, name, flags); \
        return file; \
    } \
    ssize_t pwrite##bits(int descriptor, const void *bytes, size_t count, off##bits##_t offset) { \
        return NEXT(pwrite##bits)(writing(descriptor), bytes, count, offset); \
    }

TWINS()
#ifdef __GLIBC__
TWINS(64)
#endif

ssize_t write(int descriptor, const void *bytes, size_t count) {
    return NEXT(write)(writing(descriptor), bytes, count);
}

int rename(const char *old, const char *name) {
    return renamed(NEXT(rename)(old, name), AT_FDCWD, name);
}

int renameat(int from, const char *old, int folder, const char *name) {
    return renamed(NEXT(renameat)(from, old, folder, name), folder, name);
}

int renameat2(int from, const char *old, int folder, const char *name, unsigned flags) {
    return renamed(NEXT(renameat2)(from, old, folder, name, flags), folder, name);
}
