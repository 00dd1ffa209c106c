//! [`tidewatch_firmware`] for C. `tidewatch.h` declares these functions, and says what their callers must ensure.

#![cfg_attr(target_os = "none", no_std)]
#![allow(unsafe_code, missing_docs, clippy::missing_safety_doc)]

mod store;

use core::ffi::c_void;
use core::mem::MaybeUninit;
use core::slice;
use core::time::Duration;

use tidewatch_firmware::{
    BadAnswer, Bookmark, ENTRY_BYTES_MAX, Edition, Entry, Measurement, REQUEST_BYTES_MAX, Settings, Settled,
    SoftwareKeys, Spool, Valley, VoteKey, expand_key,
};

use self::store::{Flash, Store};

type Gauge = tidewatch_firmware::Gauge<SoftwareKeys<'static, Store>, Callbacks>;

// It must fit in a `tw_gauge`.
const _: () =
    assert!(size_of::<Gauge>() <= size_of::<[u64; 770]>() && align_of::<Gauge>() <= align_of::<u64>());

/// `tw_spool`.
#[derive(Clone, Copy)]
#[repr(C)]
pub struct Callbacks {
    context: *mut c_void,
    last: extern "C" fn(*mut c_void) -> u64,
    append: extern "C" fn(*mut c_void, *const u8, usize, u64) -> bool,
    read: extern "C" fn(*mut c_void, u64, &mut [u8; ENTRY_BYTES_MAX]) -> bool,
    released: extern "C" fn(*mut c_void) -> u64,
    release: extern "C" fn(*mut c_void, u64),
}

/// `tw_config`.
#[repr(C)]
pub struct Config {
    network: [u8; 32],
    epoch: u32,
    vote_keys: *const VoteKey,
    vote_key_count: usize,
    sensor: u32,
    secret: [u8; 32],
    address_count: u16,
    answer_wait_ms: u32,
    receipt_interval_ms: u32,
    first_id: u16,
    bytes_per_s: u32,
}

/// `tw_news`.
#[repr(C)]
pub struct News {
    kind: Kind,
    number: u64,
    new_number: u64,
}

#[repr(u8)]
enum Kind {
    Nothing,
    Saved,
    Taken,
    Lost,
    Rejected,
    FalseReceipt,
}

#[unsafe(no_mangle)]
pub extern "C" fn tw_expand_key(key: &[u8; 96], expanded: &mut MaybeUninit<VoteKey>) -> bool {
    expand_key(key).map(|key| expanded.write(key)).is_some()
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn tw_init(gauge: &mut MaybeUninit<Gauge>, config: &Config, spool: &Callbacks) {
    // SAFETY: both functions ask the same of their callers.
    unsafe { tw_init_following(gauge, config, spool, None) }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn tw_first_edition(threshold: u8, holders: *const [u8; 96], count: usize) -> Edition {
    // SAFETY: the caller gives so many keys.
    Edition::first(threshold, unsafe { slice::from_raw_parts(holders, count) })
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn tw_init_following(
    gauge: &mut MaybeUninit<Gauge>,
    config: &Config,
    spool: &Callbacks,
    flash: Option<&Flash>,
) {
    // SAFETY: the caller gives so many keys, which outlive the gauge.
    let vote_keys = unsafe { slice::from_raw_parts(config.vote_keys, config.vote_key_count) };
    let valley = Valley { network: config.network, epoch: config.epoch, vote_keys };
    let settings = Settings {
        sensor: config.sensor,
        addresses: config.address_count,
        answer_wait: Duration::from_millis(config.answer_wait_ms.into()),
        bytes_per_s: config.bytes_per_s,
        receipt_interval: Duration::from_millis(config.receipt_interval_ms.into()),
        first_id: config.first_id,
    };
    let store = Store { valley, flash: flash.copied() };
    gauge.write(Gauge::new(settings, SoftwareKeys::new(store, &config.secret), *spool));
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn tw_record(
    gauge: &mut Gauge,
    unix_ms: u64,
    measurements: *const Measurement,
    count: usize,
) -> u64 {
    // SAFETY: the caller gives so many measurements.
    gauge.record(unix_ms, unsafe { slice::from_raw_parts(measurements, count) }).unwrap_or(0)
}

#[unsafe(no_mangle)]
pub extern "C" fn tw_poll(
    gauge: &mut Gauge,
    now_ms: u64,
    datagram: &mut MaybeUninit<[u8; REQUEST_BYTES_MAX]>,
    address: &mut MaybeUninit<u16>,
) -> usize {
    let request = gauge.poll(Duration::from_millis(now_ms), datagram.write([0; _]));
    let (node, length) = request.unwrap_or_default();
    address.write(node);
    length
}

#[unsafe(no_mangle)]
pub extern "C" fn tw_deadline(gauge: &Gauge) -> u64 {
    gauge.deadline().map_or(u64::MAX, |deadline| deadline.as_millis() as u64)
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn tw_receive(
    gauge: &mut Gauge,
    now_ms: u64,
    address: u16,
    datagram: *const u8,
    length: usize,
) -> News {
    // SAFETY: the caller gives so many bytes.
    let datagram = unsafe { slice::from_raw_parts(datagram, length) };
    News::of(gauge.receive(Duration::from_millis(now_ms), address, datagram))
}

#[unsafe(no_mangle)]
pub extern "C" fn tw_next_settled(gauge: &mut Gauge, now_ms: u64) -> News {
    News::of(Ok(gauge.next_settled(Duration::from_millis(now_ms))))
}

#[unsafe(no_mangle)]
pub extern "C" fn tw_bookmark(gauge: &Gauge, bookmark: &mut MaybeUninit<Bookmark>) {
    bookmark.write(gauge.bookmark());
}

#[unsafe(no_mangle)]
pub extern "C" fn tw_resume(gauge: &mut Gauge, bookmark: &Bookmark) {
    gauge.resume(bookmark);
}

#[unsafe(no_mangle)]
pub extern "C" fn tw_limit_copies(gauge: &mut Gauge, copies: u8) {
    gauge.limit_copies(copies);
}

impl News {
    fn of(result: Result<Option<Settled>, BadAnswer>) -> Self {
        let (kind, number, new_number) = match result {
            Ok(None) => (Kind::Nothing, 0, 0),
            Ok(Some(Settled::Saved(number))) => (Kind::Saved, number, 0),
            Ok(Some(Settled::Taken { number, new_number })) => (Kind::Taken, number, new_number),
            Ok(Some(Settled::Lost(number))) => (Kind::Lost, number, 0),
            Err(BadAnswer::Rejected) => (Kind::Rejected, 0, 0),
            Err(BadAnswer::FalseReceipt) => (Kind::FalseReceipt, 0, 0),
        };
        Self { kind, number, new_number }
    }
}

impl Spool for Callbacks {
    fn last(&self) -> u64 {
        (self.last)(self.context)
    }

    fn append(&mut self, entry: &Entry, released: u64) -> bool {
        (self.append)(self.context, entry.bytes().as_ptr(), entry.bytes().len(), released)
    }

    fn read(&self, place: u64) -> Option<Entry> {
        let mut bytes = [0; ENTRY_BYTES_MAX];
        (self.read)(self.context, place, &mut bytes).then(|| Entry::parse(&bytes))?
    }

    fn released(&self) -> u64 {
        (self.released)(self.context)
    }

    fn release(&mut self, place: u64) {
        (self.release)(self.context, place);
    }
}

/// A bug stops the gauge in the firmware's own way.
#[cfg(target_os = "none")]
#[panic_handler]
fn panic(_: &core::panic::PanicInfo) -> ! {
    unsafe extern "C" {
        safe fn abort() -> !;
    }
    abort()
}
