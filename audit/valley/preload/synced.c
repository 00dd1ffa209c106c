// Each sync leaves a copy of its file, or of its folder's list, as $SYNCED/INODE.
// $SYNCED/held-INODE is a link to the file itself, so that its inode is not used again.
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <unistd.h>
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static int keep(int fd) {
  char own[32], name[32];
  struct stat file;
  pthread_mutex_lock(&lock);
  sprintf(own, "/proc/self/fd/%d", fd);
  int synced = open(getenv("SYNCED"), O_RDONLY), from = open(own, O_RDONLY), to = openat(synced, "new", O_WRONLY | O_CREAT | O_TRUNC, 0600);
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
  pthread_mutex_unlock(&lock);
  return 0;
}
int fsync(int fd) { return keep(fd); }
int fdatasync(int fd) { return keep(fd); }
