//! The nodes' keys in the firmware's flash.

use core::ffi::c_void;
use core::slice;

use tidewatch_firmware::{Edition, KeyStore, Valley, VoteKey};

/// `tw_key_store`.
#[derive(Clone, Copy)]
#[repr(C)]
pub struct Flash {
    context: *mut c_void,
    edition: Edition,
    stage: extern "C" fn(*mut c_void, usize, &VoteKey) -> bool,
    commit: extern "C" fn(*mut c_void, &Edition, usize) -> *const VoteKey,
}

pub struct Store {
    pub(crate) valley: Valley<'static>,
    pub(crate) flash: Option<Flash>,
}

impl KeyStore for Store {
    fn valley(&self) -> Valley<'_> {
        Valley { epoch: self.edition().map_or(self.valley.epoch, |edition| edition.seated_in), ..self.valley }
    }

    fn edition(&self) -> Option<Edition> {
        self.flash.map(|flash| flash.edition)
    }

    fn stage(&mut self, node: usize, key: &VoteKey) -> bool {
        self.flash.is_some_and(|flash| (flash.stage)(flash.context, node, key))
    }

    fn commit(&mut self, edition: &Edition, staged: usize) -> bool {
        let Some(flash) = &mut self.flash else { return false };
        let keys = (flash.commit)(flash.context, edition, staged);
        if keys.is_null() {
            return false;
        }
        flash.edition = *edition;
        if staged > 0 {
            // SAFETY: the firmware returns the staged keys, and leaves them alone until the next commit of keys.
            self.valley.vote_keys = unsafe { slice::from_raw_parts(keys, staged) };
        }
        true
    }
}
