package volatile

import (
	"context"
	"fmt"
	"math"
	"os"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

// Mount shows a disk to one process of a node.
type Mount struct {
	disk   *Disk
	at     string
	server *fuse.Server
	killed chan struct{}
}

// Mount needs /dev/fuse, and the right to mount that a user namespace gives.
func (d *Disk) Mount(at string) (*Mount, error) {
	if err := os.MkdirAll(at, 0o700); err != nil {
		return nil, err
	}
	// The library would let nodes inherit the device. If the audit were killed, they would then wait for each other for ever.
	device, err := syscall.Open("/dev/fuse", syscall.O_RDWR|syscall.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("cannot open /dev/fuse: %w", err)
	}
	if err := syscall.Mount("volatile", at, "fuse", 0, fmt.Sprintf("fd=%d,rootmode=40000,user_id=0,group_id=0,max_read=131072", device)); err != nil {
		return nil, fmt.Errorf("cannot mount %s: %w", at, err)
	}
	m := &Mount{disk: d, at: at, killed: make(chan struct{})}
	root := &inode{&fs.LoopbackNode{RootData: &fs.LoopbackRoot{Path: d.folder}}, m}
	// With passthrough, the kernel would write to the real folder without telling us.
	options := fuse.MountOptions{DisableXAttrs: true, DisableSplice: true, DisabledCapabilities: fuse.CAP_PASSTHROUGH}
	m.server, err = fs.Mount(fmt.Sprint("/dev/fd/", device), root, &fs.Options{MountOptions: options})
	return m, err
}

// AbandonSyncs lets a killed process end, which it cannot while it waits for a sync.
func (m *Mount) AbandonSyncs() { close(m.killed) }

// Close unmounts the disk. The process must have ended.
func (m *Mount) Close() error {
	if err := syscall.Unmount(m.at, syscall.MNT_DETACH); err != nil {
		return fmt.Errorf("cannot unmount %s: %w", m.at, err)
	}
	m.server.Wait()
	return nil
}

// inode is the folder, or a file in it.
type inode struct {
	*fs.LoopbackNode
	mount *Mount
}

func (n *inode) WrapChild(_ context.Context, child fs.InodeEmbedder) fs.InodeEmbedder {
	return &inode{child.(*fs.LoopbackNode), n.mount}
}

func (n *inode) Create(ctx context.Context, name string, flags, mode uint32, out *fuse.EntryOut) (*fs.Inode, fs.FileHandle, uint32, syscall.Errno) {
	n.mount.disk.created(name)
	return n.LoopbackNode.Create(ctx, name, flags, mode, out)
}

func (n *inode) Unlink(ctx context.Context, name string) syscall.Errno {
	n.mount.disk.removed(name)
	return n.LoopbackNode.Unlink(ctx, name)
}

// Rename is refused, since a power cut could not take it back.
func (n *inode) Rename(context.Context, string, fs.InodeEmbedder, string, uint32) syscall.Errno {
	return syscall.ENOTSUP
}

func (n *inode) Write(_ context.Context, _ fs.FileHandle, bytes []byte, offset int64) (uint32, syscall.Errno) {
	return uint32(len(bytes)), fs.ToErrno(n.mount.disk.write(n.name(), bytes, offset))
}

func (n *inode) Setattr(ctx context.Context, file fs.FileHandle, in *fuse.SetAttrIn, out *fuse.AttrOut) syscall.Errno {
	if size, resizes := in.GetSize(); resizes {
		if err := n.mount.disk.resize(n.name(), int64(size)); err != nil {
			return fs.ToErrno(err)
		}
	}
	return n.LoopbackNode.Setattr(ctx, file, in, out)
}

func (n *inode) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno {
	if !n.mount.disk.sync(n.name(), n.mount.killed) {
		return syscall.EIO
	}
	return 0
}

// OpendirHandle gives a handle that cannot sync, so that the folder's syncs come to Fsync too.
func (n *inode) OpendirHandle(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return new(int), 0, 0
}

func (n *inode) name() string {
	if n.IsRoot() {
		return names
	}
	return n.Path(nil)
}

func (d *Disk) write(name string, bytes []byte, offset int64) error {
	return d.alter(name, offset, offset+int64(len(bytes)), bytes, func(file *os.File) error {
		_, err := file.WriteAt(bytes, offset)
		return err
	})
}

func (d *Disk) resize(name string, size int64) error {
	return d.alter(name, size, math.MaxInt64, nil, func(file *os.File) error { return file.Truncate(size) })
}
