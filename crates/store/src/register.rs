//! A small value that is replaced whole, and survives a torn write or a rotten copy.
//!
//! It lives in two files. A write goes first to the copy that may not be synced, and touches the
//! other only once the first is durable, so one of them is always good. Overwriting in place needs
//! no rename, and so no sync of the folder.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_proof::{Hash, NodeId};

use crate::checksum::{CHECKSUM_BYTES, Salt};
use crate::error::OpenError;
use crate::files::{File, Files};
use crate::job::Operations;

/// The version of all the store's file formats. Since 2, the journal's head may list a segment that is only ready.
const FORMAT: u16 = 2;
/// The oldest version whose files mean the same in this one.
const FORMAT_MIN: u16 = 1;
const LENGTH_BYTES: usize = 4;

/// Whose folder this is.
#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Owner {
    pub(crate) network: Hash,
    pub(crate) node: NodeId,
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
    owner: Owner,
    pub(crate) value: T,
    version: u64,
}

impl Register {
    pub(crate) fn exists(files: &Files, name: &str) -> io::Result<bool> {
        let [a, b] = copy_names(name);
        Ok(files.open(&a)?.or(files.open(&b)?).is_some())
    }

    /// The newest intact copy, without changing anything on the disk.
    pub(crate) fn peek<T: BorshDeserialize>(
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

    /// Gives the newest intact value, and leaves it durable in both copies. The caller syncs the folder.
    ///
    /// A copy that cannot be read may be sound. So it is given up only for an intact one of at least `version_min`.
    pub(crate) fn open<T: BorshDeserialize + BorshSerialize>(
        files: &Files,
        name: &'static str,
        owner: Owner,
        version_min: u64,
    ) -> Result<(Self, Option<T>), OpenError> {
        let mut unread = None;
        let mut open = |copy_name: &str| -> Result<_, OpenError> {
            let file = files.create(copy_name)?;
            if file.size()? > 0 {
                file.settle()?;
            }
            match read_copy_or_note::<T>(&file, name, &owner.network, &mut unread)? {
                Some(copy) if copy.owner.node != owner.node => {
                    Err(OpenError::OtherNode { found: copy.owner.node, expected: owner.node })
                }
                copy => Ok((copy.as_ref().map_or(0, |copy| copy.version), file, copy)),
            }
        };
        let [a, b] = copy_names(name);
        let mut copies = [open(&a)?, open(&b)?];
        copies.sort_by_key(|(version, ..)| *version);
        let [(older_version, older, _), (version, newer, copy)] = copies;
        if let Some(error) = unread.filter(|_| version < version_min.max(1)) {
            return Err(error.into());
        }
        let register = Self { name, owner, copies: [older, newer], version };
        let value = copy.map(|copy| copy.value);
        if let Some(value) = value.as_ref().filter(|_| older_version < version) {
            register.copies[0].write(0, &register.encode(value)?)?;
            register.copies[0].sync()?;
        }
        Ok((register, value))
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
        let body = borsh::to_vec(&(FORMAT, self.owner, self.version, value))?;
        let mut bytes = (body.len() as u32).to_le_bytes().to_vec();
        Salt::new(self.name.as_bytes()).wrap(&body, &mut bytes);
        Ok(bytes)
    }
}

fn copy_names(name: &str) -> [String; 2] {
    [format!("{name}.a"), format!("{name}.b")]
}

/// A copy that cannot be read at the second try counts as none, and its error is left in `unread`.
fn read_copy_or_note<T: BorshDeserialize>(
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

fn read_copy<T: BorshDeserialize>(
    file: &File,
    name: &str,
    network: &Hash,
) -> Result<Option<Stored<T>>, OpenError> {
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
    let (owner, version) = <(Owner, u64)>::deserialize(&mut body)?;
    if owner.network != *network {
        return Err(OpenError::OtherNetwork);
    }
    Ok(borsh::from_slice(body).ok().map(|value| Stored { owner, value, version }))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryDisk;

    /// A program that guessed at a newer journal could miss votes in it, and cast them again.
    #[test]
    fn an_older_format_is_read_and_a_newer_one_is_refused() {
        let owner = Owner { network: [7; 32], node: NodeId(3) };
        let read = |format: u16| {
            let file = Files::new(MemoryDisk::new()).create("value.a").unwrap();
            let body = borsh::to_vec(&(format, owner, 1u64, 42u8)).unwrap();
            let mut bytes = (body.len() as u32).to_le_bytes().to_vec();
            Salt::new(b"value").wrap(&body, &mut bytes);
            file.write(0, &bytes).unwrap();
            read_copy::<u8>(&file, "value", &owner.network).map(|copy| copy.unwrap().value)
        };
        assert_eq!(read(1).unwrap(), 42);
        assert!(matches!(read(3), Err(OpenError::OtherFormat { found: 3 })));
    }
}
