/* Preloaded, this makes a disk fail, for as long as the file exists that one of these names:
   $BAD_READS     only the first pages of the files that match $BAD_LEDGERS can be read
   $BAD_LISTINGS  no folder named "shared", or in one, can be listed
   $BAD_HANGS     any use of that folder waits
   $BAD_HISTORY   each file of a shared history is slow to open */
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

static int is_bad(const char *variable) {
    return getenv(variable) && access(getenv(variable), F_OK) == 0;
}

ssize_t pread64(int file, void *buffer, size_t size, off64_t at) {
    char name[32], path[4096] = "";
    sprintf(name, "/proc/self/fd/%d", file);
    if (at >= 4096 && is_bad("BAD_READS") && readlink(name, path, sizeof path - 1) > 0 &&
        fnmatch(getenv("BAD_LEDGERS"), path, 0) == 0)
        return errno = EIO, -1;
    return ((typeof(pread64) *)dlsym(RTLD_NEXT, "pread64"))(file, buffer, size, at);
}

ssize_t pread(int file, void *buffer, size_t size, off_t at) {
    return pread64(file, buffer, size, at);
}

static int is_shared(const char *path) {
    return fnmatch("*/shared", path, 0) == 0 || fnmatch("*/shared/*", path, 0) == 0;
}

static void hang(const char *path) {
    while (is_shared(path) && is_bad("BAD_HANGS")) usleep(20000);
}

int stat64(const char *path, struct stat64 *found) {
    hang(path);
    return fstatat64(AT_FDCWD, path, found, 0);
}

int open64(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    int mode = va_arg(rest, int);
    va_end(rest);
    hang(path);
    if (fnmatch("*/history/*.v1", path, 0) == 0 && is_bad("BAD_HISTORY")) sleep(6);
    return openat64(AT_FDCWD, path, flags, mode);
}

DIR *opendir(const char *path) {
    hang(path);
    if (is_bad("BAD_LISTINGS") && is_shared(path)) return errno = ESTALE, NULL;
    return ((typeof(opendir) *)dlsym(RTLD_NEXT, "opendir"))(path);
}
