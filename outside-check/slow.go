package main

// With -slow, every node's disk is slow by fits and starts, and its clock jumps about. No promise depends on the time of day.

import (
	"fmt"
	"os"
)

// slowSource is loaded into the nodes. The file $SLOW holds the longest that a sync takes, in ms, and the error of the clock, in s.
// Any one read or write in 64 takes as long too.
const slowSource = `#define _GNU_SOURCE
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
`

var slowed bool

func slowFile(p int) string { return folder(p) + "/slow" }

// dawdle draws each disk's speed and each clock anew, every few seconds.
func dawdle() {
	const hour, year = 3600, 365 * 24 * 3600
	sh("cc -shared -fPIC -x c -o %s/valley/slow.so - <<'E'\n%s\nE", dir, slowSource)
	var files []*os.File
	for p := range 2 * n {
		files = append(files, must(os.Create(slowFile(p))))
		must(files[p].Write(make([]byte, 16)))
	}
	go func() {
		for r := random(9080); ; sleep(r.IntN(3000)) {
			var settings []int64
			for _, file := range files {
				ms, skew := pick[int64](r, 0, 5, 20, 60), pick[int64](r, 0, 1, -1, hour, -hour, 30*year, -30*year)
				must(file.WriteAt(pack(ms, skew), 0))
				settings = append(settings, ms, skew)
			}
			record(Event{Kind: "slow", Proc: -1, Text: fmt.Sprint(settings)})
		}
	}()
}
