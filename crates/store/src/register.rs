//! A small value that is replaced whole, and survives a torn write or a rotten copy.
//!
//! It lives in two files. A write goes first to the copy that may not be synced, and touches the
//! other only once the first is durable, so one of them is always good. Overwriting in place needs
//! no rename, and so no sync of the folder.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_proof::Hash;

use crate::checksum::{CHECKSUM_BYTES, Salt};
use crate::error::OpenError;
use crate::files::{File, Files};
use crate::job::Operations;
use crate::migrate::{self, FORMAT_MIN, Migrate};
use crate::owner::{Name, Owner};

/// The version of all the store's file formats.
const FORMAT: u16 = 4;
const LENGTH_BYTES: usize = 4;

/// What a register can hold.
pub(crate) trait Value: BorshSerialize + Migrate {
    /// A copy of which this does not hold counts as damaged.
    fn is_sound(&self) -> bool {
        true
    }
}

#[derive(Debug)]
pub(crate) struct Register {
    name: &'static str,
    owner: Owner,
    /// The first is the one to write first.
    copies: [File; 2],
    /// The number of writes so far; 0 if there is no value.
    version: u64,
}

/// One intact copy.
#[derive(Debug)]
pub(crate) struct Stored<T> {
    format: u16,
    owner: Name,
    pub(crate) value: T,
    version: u64,
}

impl Register {
    pub(crate) fn exists(files: &Files, name: &str) -> io::Result<bool> {
        let [a, b] = copy_names(name);
        Ok(files.open(&a)?.or(files.open(&b)?).is_some())
    }

    /// The newest intact copy, without changing anything on the disk.
    pub(crate) fn peek<T: Value>(
        files: &Files,
        name: &str,
        network: &Hash,
    ) -> Result<Option<Stored<T>>, OpenError> {
        let (mut copies, mut unread) = (Vec::new(), None);
        for copy_name in copy_names(name) {
            if let Some(file) = files.open(&copy_name)? {
                copies.extend(read_copy_or_note(&file, name, network, &mut unread)?);
            }
        }
        let newest = copies.into_iter().max_by_key(|copy| copy.version);
        unread.filter(|_| newest.is_none()).map_or(Ok(newest), |error| Err(error.into()))
    }

    /// Gives the newest intact value, and leaves it durable in both copies, in the present format.
    /// The caller syncs the folder.
    ///
    /// A copy that cannot be read may be sound. So it is given up only for an intact one of at least `version_min`.
    pub(crate) fn open<T: Value>(
        files: &Files,
        name: &'static str,
        owner: Owner,
        version_min: u64,
    ) -> Result<(Self, Option<T>), OpenError> {
        let mut unread = None;
        let mut open = |copy_name: &str| -> Result<_, OpenError> {
            let file = files.create(copy_name)?.replaceable();
            if file.size()? > 0 {
                file.settle()?;
            }
            match read_copy_or_note::<T>(&file, name, &owner.network, &mut unread)? {
                Some(copy) if !copy.owner.is_of(&owner) => Err(OpenError::OtherNode { found: copy.owner }),
                copy => Ok((copy.as_ref().map_or(0, |copy| copy.version), file, copy)),
            }
        };
        let [a, b] = copy_names(name);
        let mut copies = [open(&a)?, open(&b)?];
        copies.sort_by_key(|(version, ..)| *version);
        let [(_, older, older_copy), (version, newer, copy)] = copies;
        if let Some(error) = unread.filter(|_| version < version_min.max(1)) {
            return Err(error.into());
        }
        let register = Self { name, owner, copies: [older, newer], version };
        let Some(newest) = copy else { return Ok((register, None)) };
        for (file, copy) in register.copies.iter().zip([older_copy.as_ref(), Some(&newest)]) {
            if copy.is_none_or(|copy| copy.version < version || copy.format < FORMAT) {
                file.write(0, &register.encode(&newest.value)?)?;
                file.sync()?;
            }
        }
        Ok((register, Some(newest.value)))
    }

    pub(crate) fn version(&self) -> u64 {
        self.version
    }

    /// Lists what replaces the value durably, with one sync.
    pub(crate) fn write(&mut self, value: &impl BorshSerialize, job: &mut Operations) -> io::Result<()> {
        self.version += 1;
        let bytes = self.encode(value)?;
        job.write(&self.copies[0], 0, bytes.clone());
        job.sync(&self.copies[0]);
        self.copies.swap(0, 1);
        job.write(&self.copies[0], 0, bytes);
        Ok(())
    }

    /// Without this, a power cut and then damage to the synced copy can bring back an older value.
    pub(crate) fn sync_second_copy(&self, job: &mut Operations) {
        job.sync(&self.copies[0]);
    }

    fn encode(&self, value: &impl BorshSerialize) -> io::Result<Vec<u8>> {
        let Owner { network, key, first_place } = self.owner;
        let body = borsh::to_vec(&(FORMAT, network, Some(key), first_place, self.version, value))?;
        let mut bytes = (body.len() as u32).to_le_bytes().to_vec();
        Salt::new(self.name.as_bytes()).wrap(&body, &mut bytes);
        Ok(bytes)
    }
}

fn copy_names(name: &str) -> [String; 2] {
    [format!("{name}.a"), format!("{name}.b")]
}

/// A copy that cannot be read at the second try counts as none, and its error is left in `unread`.
fn read_copy_or_note<T: Value>(
    file: &File,
    name: &str,
    network: &Hash,
    unread: &mut Option<io::Error>,
) -> Result<Option<Stored<T>>, OpenError> {
    match read_copy(file, name, network).or_else(|_| read_copy(file, name, network)) {
        Err(OpenError::Io(error)) => {
            *unread = Some(error);
            Ok(None)
        }
        copy => copy,
    }
}

fn read_copy<T: Value>(file: &File, name: &str, network: &Hash) -> Result<Option<Stored<T>>, OpenError> {
    let size = file.size()?;
    let length = file.read_or_fail(0, LENGTH_BYTES)?.and_then(|bytes| borsh::from_slice::<u32>(&bytes).ok());
    let Some(length) = length.filter(|&length| u64::from(length) <= size) else { return Ok(None) };
    let wrapped = file.read_or_fail(LENGTH_BYTES as u64, length as usize + CHECKSUM_BYTES)?;
    let Some(mut body) = wrapped.as_ref().and_then(|wrapped| Salt::new(name.as_bytes()).check(wrapped))
    else {
        return Ok(None);
    };
    let format = u16::deserialize(&mut body)?;
    if !(FORMAT_MIN..=FORMAT).contains(&format) {
        return Err(OpenError::OtherFormat { found: format });
    }
    if Hash::deserialize(&mut body)? != *network {
        return Err(OpenError::OtherNetwork);
    }
    let owner = migrate::name(format, &mut body)?;
    let version = u64::deserialize(&mut body)?;
    let value = if format < FORMAT { T::migrate(format, body) } else { borsh::from_slice(body).ok() };
    Ok(value.filter(T::is_sound).map(|value| Stored { format, owner, value, version }))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryDisk;

    impl Migrate for u8 {}
    impl Value for u8 {}

    /// A program that guessed at a newer journal could miss votes in it, and cast them again.
    #[test]
    fn an_older_format_is_read_and_a_newer_one_is_refused() {
        let network = [7u8; 32];
        let read = |format: u16| {
            let file = Files::new(MemoryDisk::new()).create("value.a").unwrap();
            let body = borsh::to_vec(&(format, network, 3u16, 1u64, 42u8)).unwrap();
            let mut bytes = (body.len() as u32).to_le_bytes().to_vec();
            Salt::new(b"value").wrap(&body, &mut bytes);
            file.write(0, &bytes).unwrap();
            read_copy::<u8>(&file, "value", &network).map(|copy| copy.unwrap().value)
        };
        assert_eq!(read(1).unwrap(), 42);
        assert!(matches!(read(5), Err(OpenError::OtherFormat { found: 5 })));
    }
}
