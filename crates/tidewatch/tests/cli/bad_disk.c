// Preloaded into a gauge, this fails as the files in its working folder say. `bad_disk.rs` lists them.
#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

struct fault { char part[64]; long first, second; };

// Whether this fault is set, for a part of the path of `file`. Any path will do for -1.
static int is_set(const char *name, int file, struct fault *fault) {
    char link[64], path[4096] = "", text[128] = "";
    if (readlink(name, text, sizeof text - 1) <= 0) return 0;
    sscanf(text, "%63s %ld %ld", fault->part, &fault->first, &fault->second);
    sprintf(link, "/proc/self/fd/%d", file);
    return file < 0 || (readlink(link, path, sizeof path - 1) > 0 && strstr(path, fault->part));
}

static int is_last_step(int file) {
    static _Atomic long steps;
    struct fault fault;
    return is_set("fault-kill", file, &fault) && steps++ >= fault.first;
}

static long used_bytes(const char *folder) {
    long bytes = 0;
    struct stat file;
    DIR *all = opendir(folder);
    for (struct dirent *it; (it = readdir(all));)
        if (!fstatat(dirfd(all), it->d_name, &file, 0) && S_ISREG(file.st_mode)) bytes += 512 * file.st_blocks;
    closedir(all);
    return bytes;
}

ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t at) {
    struct fault fault;
    struct stat own;
    while (is_set("fault-stall", file, &fault)) usleep(10000);
    if (is_set("fault-refuse", file, &fault)) return errno = ENOSPC, -1;
    if (is_set("fault-quota", file, &fault) && !fstat(file, &own)) {
        long more = at + (long)count - (own.st_size + 4095) / 4096 * 4096;
        if (more > 0 && used_bytes(fault.part) + more > fault.first) return errno = ENOSPC, -1;
    }
    if (is_last_step(file)) {
        syscall(SYS_pwrite64, file, bytes, count / 1024 * 512, at);
        _exit(9);
    }
    return syscall(SYS_pwrite64, file, bytes, count, at);
}

int fsync(int file) {
    if (is_last_step(file)) _exit(9);
    return 0; // No test cuts the real power.
}

int fdatasync(int file) {
    static _Atomic long recorded;
    struct fault fault;
    while (is_set("fault-hang", file, &fault)) usleep(10000);
    if (is_set("fault-record", file, &fault)) {
        if (recorded++ < fault.first) for (;;) pause();
        if (system("cat spool/intake > copy && mv copy synced")) abort();
    }
    return fsync(file);
}

int unlink(const char *path) {
    if (is_last_step(-1)) _exit(9);
    return unlinkat(AT_FDCWD, path, 0);
}

static int fails(int file, off64_t end) {
    static _Atomic long failures;
    struct fault fault;
    return is_set("fault-unreadable", file, &fault) && end > fault.first && failures++ < fault.second && (errno = EIO);
}

ssize_t read(int file, void *to, size_t count) {
    struct fault fault;
    if (is_set("fault-page", file, &fault) && lseek(file, 0, SEEK_CUR) + (long)count > fault.first) return errno = EIO, -1;
    return fails(file, count) ? -1 : syscall(SYS_read, file, to, count);
}

ssize_t pread64(int file, void *to, size_t count, off64_t at) {
    struct fault fault;
    if (is_set("fault-page", file, &fault) && at == fault.first) return errno = EIO, -1;
    return fails(file, at + count) ? -1 : syscall(SYS_pread64, file, to, count, at);
}

ssize_t write(int file, const void *bytes, size_t count) {
    struct fault fault;
    if (count > 5 && !memcmp(bytes, "saved", 5) && is_set("fault-slow", -1, &fault)) usleep(500000);
    return syscall(SYS_write, file, bytes, count);
}
