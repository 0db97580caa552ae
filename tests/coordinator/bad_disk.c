/* Preloaded, this makes a disk fail. While the file $BAD_READS exists, only a ledger's first pages
   can be read. While $BAD_LISTINGS exists, a folder named "shared" cannot be listed. */
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fnmatch.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static int is_bad(const char *variable) {
    return getenv(variable) && access(getenv(variable), F_OK) == 0;
}

ssize_t pread64(int file, void *buffer, size_t size, off64_t at) {
    char name[32], path[4096] = "";
    sprintf(name, "/proc/self/fd/%d", file);
    if (at >= 4096 && is_bad("BAD_READS") && readlink(name, path, sizeof path - 1) > 0 &&
        fnmatch("*.sqlite", path, 0) == 0)
        return errno = EIO, -1;
    return ((typeof(pread64) *)dlsym(RTLD_NEXT, "pread64"))(file, buffer, size, at);
}

ssize_t pread(int file, void *buffer, size_t size, off_t at) {
    return pread64(file, buffer, size, at);
}

DIR *opendir(const char *path) {
    if (is_bad("BAD_LISTINGS") && fnmatch("*/shared", path, 0) == 0) return errno = ESTALE, NULL;
    return ((typeof(opendir) *)dlsym(RTLD_NEXT, "opendir"))(path);
}
