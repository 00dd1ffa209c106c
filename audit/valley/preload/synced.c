// Each sync leaves a copy of its file, or of its folder's list, as $SYNCED/INODE. $SYNCED/held-INODE keeps that inode in use.
// With $CUT_AT, the process is killed just before or just after a sync, when so many such moments have passed.
// With $BOOT, its boot id is in that file.
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <unistd.h>

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;

static void moment(void) {
  static int passed;
  if (!getenv("CUT_AT") || passed++ != atoi(getenv("CUT_AT"))) return;
  usleep(getpid() % 3 * 20000);  // The other threads go on while the disk is busy.
  kill(getpid(), SIGKILL);
  pause();
}

static int keep(int fd) {
  char own[32], name[32];
  struct stat file;
  pthread_mutex_lock(&lock);
  moment();
  sprintf(own, "/proc/self/fd/%d", fd);
  int synced = open(getenv("SYNCED"), O_RDONLY), from = open(own, O_RDONLY);
  int to = openat(synced, "new", O_WRONLY | O_CREAT | O_TRUNC, 0600);
  fstat(fd, &file);
  if (S_ISDIR(file.st_mode)) {
    DIR *folder = fdopendir(dup(from));
    for (struct dirent *d; (d = readdir(folder));) {
      sprintf(name, "held-%lu", d->d_ino);
      if (d->d_type == DT_REG) linkat(from, d->d_name, synced, name, 0), dprintf(to, "%lu %s\n", d->d_ino, d->d_name);
    }
    closedir(folder);
  } else {
    sprintf(name, "held-%lu", file.st_ino);
    linkat(AT_FDCWD, own, synced, name, AT_SYMLINK_FOLLOW);
    while (sendfile(to, from, 0, 1 << 30) > 0) continue;
  }
  sprintf(name, "%lu", file.st_ino);
  renameat(synced, "new", synced, name);
  close(synced), close(from), close(to);
  moment();
  pthread_mutex_unlock(&lock);
  return 0;
}

int fsync(int fd) { return keep(fd); }
int fdatasync(int fd) { return keep(fd); }

int open64(const char *path, int flags, ...) {
  __builtin_va_list rest;
  __builtin_va_start(rest, flags);
  if (getenv("BOOT") && strcmp(path, "/proc/sys/kernel/random/boot_id") == 0) path = getenv("BOOT");
  return ((typeof(&open64))dlsym(RTLD_NEXT, "open64"))(path, flags, __builtin_va_arg(rest, int));
}
