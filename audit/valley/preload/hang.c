// A read, write or sync of a file waits while $HANG.KIND exists. The files of /proc are on no disk, so they are spared.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static void hang(int fd, const char *kind) {
  char path[4096], link[32], file[8] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  if (readlink(link, file, 6) == 6 && strcmp(file, "/proc/") == 0) return;
  snprintf(path, sizeof path, "%s.%s", getenv("HANG"), kind);
  while (access(path, F_OK) == 0) usleep(5000);
}
#define NEXT(name) ((typeof(&name))dlsym(RTLD_NEXT, #name))
ssize_t pread64(int fd, void *to, size_t count, off64_t at) { hang(fd, "reads"); return NEXT(pread64)(fd, to, count, at); }
ssize_t pwrite64(int fd, const void *from, size_t count, off64_t at) { hang(fd, "writes"); return NEXT(pwrite64)(fd, from, count, at); }
// The node's messages go to a file, which is taken to be on the same disk.
ssize_t write(int fd, const void *from, size_t count) { if (fd == STDERR_FILENO) hang(fd, "writes"); return NEXT(write)(fd, from, count); }
int fsync(int fd) { hang(fd, "syncs"); return NEXT(fsync)(fd); }
int fdatasync(int fd) { hang(fd, "syncs"); return NEXT(fdatasync)(fd); }
