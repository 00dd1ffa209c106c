//! How much memory the process holds.
//!
//! What a client can make the HTTP libraries keep cannot be worked out from outside them: one byte of a
//! header can pin a whole read buffer. So it is measured. The kernel's figure will not do, since it
//! does not fall when memory is freed.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::sync::atomic::{AtomicIsize, Ordering::Relaxed};

/// A thread reports once it has taken or freed this much, so that threads seldom touch shared memory.
/// One that ends takes its last count with it: a node's threads must last.
const UNREPORTED_BYTES_MAX: usize = 64 << 10;

static REPORTED_BYTES: AtomicIsize = AtomicIsize::new(0);

thread_local! {
    static UNREPORTED_BYTES: Cell<isize> = const { Cell::new(0) };
}

/// The system's allocator, counted. Make it the `#[global_allocator]` of a program that runs a node, or
/// [`Limits::memory_mb`](crate::Limits::memory_mb) has no effect.
pub struct CountedHeap;

/// The bytes that are allocated now.
pub(crate) fn bytes() -> usize {
    REPORTED_BYTES.load(Relaxed).try_into().unwrap_or(0)
}

/// Counts a change that took place unless `block` is null, and passes `block` on.
fn count(block: *mut u8, change: isize) -> *mut u8 {
    let mut unreported = UNREPORTED_BYTES.get().wrapping_add(if block.is_null() { 0 } else { change });
    if unreported.unsigned_abs() >= UNREPORTED_BYTES_MAX {
        REPORTED_BYTES.fetch_add(std::mem::take(&mut unreported), Relaxed);
    }
    UNREPORTED_BYTES.set(unreported);
    block
}

#[expect(unsafe_code, reason = "the trait is unsafe")]
// SAFETY: each call goes to `System` unchanged, and counting neither allocates nor panics.
unsafe impl GlobalAlloc for CountedHeap {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's duties are the same.
        count(unsafe { System.alloc(layout) }, layout.size().cast_signed())
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's duties are the same.
        count(unsafe { System.alloc_zeroed(layout) }, layout.size().cast_signed())
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller's duties are the same.
        count(unsafe { System.realloc(block, layout, size) }, size.wrapping_sub(layout.size()).cast_signed())
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the caller's duties are the same.
        unsafe { System.dealloc(count(block, -layout.size().cast_signed()), layout) }
    }
}
