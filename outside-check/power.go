package main

// Power cuts for the gauges and the follower of the plan `liars`. Each sync leaves a copy of its file, or of its folder's list.
// A cut puts most files and lists back to those copies, and leaves the rest as they are.

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
)

// $SYNCED/INODE is the copy. $SYNCED/held-INODE is a link to the file itself, so that its inode is not used again.
const syncedSource = `#define _GNU_SOURCE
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
`

// A Disk is some folders under valley/, with no folders in them.
type Disk []string

var cutting sync.Mutex

func (d Disk) synced() string { return dir + "/valley/synced-" + d[0] }

func (d Disk) mount(cmd *exec.Cmd) *exec.Cmd {
	cmd.Env = append(cmd.Environ(), "LD_PRELOAD="+dir+"/valley/synced.so", "SYNCED="+d.synced())
	return cmd
}

func inode(path string) string { return fmt.Sprint(must(os.Stat(path)).Sys().(*syscall.Stat_t).Ino) }

func list(folder string) (text string) {
	for _, path := range must(filepath.Glob(folder + "/*")) {
		text += inode(path) + " " + filepath.Base(path) + "\n"
	}
	return
}

// sync makes all that is there durable.
func (d Disk) sync() {
	sh("rm -rf %[1]s; mkdir %[1]s", d.synced())
	for _, name := range d {
		folder := dir + "/valley/" + name
		must(0, os.MkdirAll(folder, 0o700))
		must(0, os.WriteFile(d.synced()+"/"+inode(folder), []byte(list(folder)), 0o600))
		for _, path := range must(filepath.Glob(folder + "/*")) {
			must(0, os.Link(path, d.synced()+"/held-"+inode(path)))
			must(0, os.WriteFile(d.synced()+"/"+inode(path), must(os.ReadFile(path)), 0o600))
		}
	}
}

func (d Disk) cutPower(r *rand.Rand) {
	cutting.Lock()
	defer cutting.Unlock()
	for _, name := range d {
		folder, files, changed := dir+"/valley/"+name, map[string][]byte{}, 0
		names, durable := list(folder), string(must(os.ReadFile(d.synced()+"/"+inode(folder))))
		for line := range strings.Lines(pick(r, durable, durable, durable, names)) {
			number, file, _ := strings.Cut(strings.TrimSpace(line), " ")
			files[file], _ = os.ReadFile(d.synced() + "/" + number)
			if cached, err := os.ReadFile(d.synced() + "/held-" + number); err == nil && r.IntN(4) == 0 {
				files[file] = cached
			} else if string(cached) != string(files[file]) {
				changed = 1
			}
		}
		for _, path := range must(filepath.Glob(folder + "/*")) {
			must(0, os.Remove(path))
		}
		for file, bytes := range files {
			must(0, os.WriteFile(folder+"/"+file, bytes, 0o600))
		}
		record(Event{Kind: "power cut", Proc: -1, Text: name, Code: changed})
	}
	d.sync()
}
