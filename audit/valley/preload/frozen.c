// The clocks are behind by the nanoseconds in the file $BEHIND, as in a virtual machine that was paused with its clocks.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#define NEXT(name) ({ static typeof(&name) next; next ?: (next = dlsym(RTLD_NEXT, #name)); })

static volatile int64_t none, *behind = &none;

__attribute__((constructor)) static void map(void) { behind = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("BEHIND"), O_RDONLY), 0); }

static struct timespec moved(struct timespec time, int64_t by) {
  int64_t ns = time.tv_sec * 1000000000 + time.tv_nsec + by;
  return (struct timespec){ns / 1000000000, ns % 1000000000};
}

int clock_gettime(clockid_t clock, struct timespec *now) {
  int failed = NEXT(clock_gettime)(clock, now);
  if (clock == CLOCK_REALTIME || clock == CLOCK_MONOTONIC) *now = moved(*now, -*behind);
  return failed;
}

// A wait until some time must be told in the kernel's.
long syscall(long number, ...) {
  long a[6];
  struct timespec until;
  va_list rest;
  va_start(rest, number);
  for (int i = 0; i < 6; i++) a[i] = va_arg(rest, long);
  if (number == SYS_futex && (a[1] & FUTEX_CMD_MASK) == FUTEX_WAIT_BITSET && a[3]) until = moved(*(struct timespec *)a[3], *behind), a[3] = (long)&until;
  return NEXT(syscall)(number, a[0], a[1], a[2], a[3], a[4], a[5]);
}
