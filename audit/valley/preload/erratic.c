// The file $SLOW holds the longest that a sync takes, in ms, and the error of the clock, in s.
// Any one read or write in 64 takes as long too.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>
static volatile int64_t none[2], *set = none;
__attribute__((constructor)) static void map(void) { set = mmap(0, 16, PROT_READ, MAP_SHARED, open(getenv("SLOW"), O_RDONLY | O_CLOEXEC), 0); }
static void dawdle(int odds) { int64_t most = set[0]; if (most > 0 && random() % odds == 0) usleep(random() % (1000 * most)); }
#define NEXT(name) ({ static typeof(&name) next; next ?: (next = dlsym(RTLD_NEXT, #name)); })
ssize_t pread64(int fd, void *to, size_t count, off64_t at) { dawdle(64); return NEXT(pread64)(fd, to, count, at); }
ssize_t pwrite64(int fd, const void *from, size_t count, off64_t at) { dawdle(64); return NEXT(pwrite64)(fd, from, count, at); }
int fsync(int fd) { dawdle(1); return NEXT(fsync)(fd); }
int fdatasync(int fd) { dawdle(1); return NEXT(fdatasync)(fd); }
int clock_gettime(clockid_t clock, struct timespec *now) {
  int failed = NEXT(clock_gettime)(clock, now);
  if (clock == CLOCK_REALTIME) now->tv_sec += set[1];
  return failed;
}
