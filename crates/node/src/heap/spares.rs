//! Each thread's lately freed small blocks, which it takes again before it asks the system.
//!
//! The C library keeps seven of each size, and sorts and merges the rest. On a shared core, most of those steps miss
//! the processor's caches. The block that was freed last is the likeliest to be in them still.

#![expect(unsafe_code, reason = "it is part of the allocator")]

use std::alloc::Layout;
use std::cell::Cell;
use std::ptr::null_mut;

const BLOCK_BYTES_MAX: usize = 4096;
const SIZES: usize = 29;
/// What one thread may keep of one size.
const SPARE_BYTES_MAX: usize = 64 << 10;

thread_local! {
    static SPARES: [Cell<(*mut u8, usize)>; SIZES] = const { [const { Cell::new((null_mut(), 0)) }; SIZES] };
}

fn class(size: usize) -> (usize, usize) {
    let shift = ((size - 1) | 64).ilog2() - 2;
    let steps = ((size - 1) >> shift) + 1;
    ((shift as usize - 4) * 4 + steps, steps << shift)
}

pub(super) fn on(whole: Layout) -> bool {
    whole.size() <= BLOCK_BYTES_MAX && whole.align() <= 16 && tidewatch_protocol::trial(1)
}

pub(super) unsafe fn take(whole: Layout) -> *mut u8 {
    let (at, size) = class(whole.size());
    SPARES.with(|spares| unsafe {
        let (block, bytes) = spares[at].get();
        if block.is_null() {
            return nix::libc::malloc(size).cast();
        }
        spares[at].set((block.cast::<*mut u8>().read(), bytes - size));
        block
    })
}

pub(super) unsafe fn give(block: *mut u8, whole: Layout) {
    let (at, size) = class(whole.size());
    SPARES.with(|spares| unsafe {
        let (next, bytes) = spares[at].get();
        if bytes >= SPARE_BYTES_MAX {
            return nix::libc::free(block.cast());
        }
        block.cast::<*mut u8>().write(next);
        spares[at].set((block, bytes + size));
    })
}
