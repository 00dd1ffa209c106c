//! Values of any length in pages. Only the pages that differ from the last commit's are written.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};

use super::mirror::{Draft, Mirror};
use super::page::{Link, PAGE_BYTES};
use crate::encode;

/// What follows a value that fills its last page, as zeros follow any other.
pub(super) const PADDING: [u8; 256] = [0; 256];

/// A page that holds the value, or at a depth above 0 the links to the pages of the level below.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Blob {
    depth: u8,
    top: Link,
}

/// Follows links, and keeps a list of them.
pub(super) struct Walk<'a> {
    pub(super) mirror: &'a Mirror,
    pub(super) links: Vec<Link>,
}

impl Blob {
    pub(super) fn put(draft: &mut Draft<'_>, value: &impl BorshSerialize) -> Self {
        let (mut depth, mut bytes) = (0, encode(value));
        while bytes.len() > PAGE_BYTES {
            bytes = encode(&Vec::from_iter(bytes.chunks(PAGE_BYTES).map(|page| draft.put(page))));
            depth += 1;
        }
        Self { depth, top: draft.put(&bytes) }
    }
}

impl Walk<'_> {
    /// `None` if a page of it is damaged in both files.
    pub(super) fn get<T: BorshDeserialize>(&mut self, blob: Blob) -> io::Result<Option<T>> {
        let mut links = vec![blob.top];
        for _ in 0..blob.depth {
            let Some(below) = self.level(&links)? else { return Ok(None) };
            links = below;
        }
        self.level(&links)
    }

    fn level<T: BorshDeserialize>(&mut self, links: &[Link]) -> io::Result<Option<T>> {
        let mut bytes = Vec::new();
        for &link in links {
            let Some(page) = self.mirror.read(link)? else { return Ok(None) };
            self.links.push(link);
            bytes.extend(page);
        }
        T::deserialize_reader(&mut bytes.chain(&PADDING[..])).map(Some)
    }
}
