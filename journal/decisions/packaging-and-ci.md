# The package, and CI in steps

## The package

An installer had to build the program, make a user, and copy five files by hand, on every node. That program also held the drills' liars.

| Option | Verdict |
|---|---|
| debhelper | Not tried. It wants a `debian/` folder at the root and Debian's own Rust, and we pin ours |
| `cargo-deb` | Not tried. It is one more tool to build, and the manual pages and completions need a script anyway |
| **A script around `dpkg-deb`** | Built. `systemd-sysusers` and `systemd-tmpfiles` make the users and folders, so the package's own scripts are a few lines |

The test makes a minimal Debian with `mmdebstrap`, which took 22 s, installs the package there, and saves a reading on four nodes. It does not boot systemd, so the units are only verified.

Two things went wrong. `dpkg-shlibdeps` made the ARM package depend on `libgcc-s1-arm64-cross`, which only a build machine has, so the three dependencies are now written out.
And the first test hung for ten minutes: a minimal system has no `kill` program for `xargs` to run, so its nodes never stopped.

## CI

The old script took 23 minutes and stopped at its first failure. It now has named steps, which run side by side and are all reported.
Builds and linters run first, so that no compiler competes with a test of timing. The swarm runs at the lowest priority beside the real nodes, since simulated time can wait.
Each test of the program gets a network namespace of its own, so none can take another's port.

The first whole run found a fault in the new script itself. It listed JavaScript files only if some script named `node` as its interpreter, and none did.
