//! A streamed answer, cut into its lines or frames.

use bytes::BytesMut;
use http_body_util::BodyExt;
use hyper::body::Incoming;

use super::{HttpError, broken};
use crate::api;

/// An answer's media type, and the size of its largest piece.
#[derive(Clone, Copy)]
pub(super) struct Form {
    pub(super) media: &'static str,
    pub(super) bytes_max: usize,
}

pub(super) struct Pieces {
    body: Incoming,
    buffer: BytesMut,
    is_binary: bool,
    bytes_max: usize,
}

impl Form {
    pub(super) fn json(bytes_max: usize) -> Self {
        Self { media: "application/json", bytes_max }
    }

    pub(super) fn binary(bytes_max: usize) -> Self {
        Self { media: api::BINARY, bytes_max }
    }

    pub(super) fn lines(bytes_max: usize) -> Self {
        Self { media: api::LINES, bytes_max }
    }
}

impl Pieces {
    pub(super) fn new(body: Incoming, is_binary: bool, bytes_max: usize) -> Self {
        Self { body, buffer: BytesMut::new(), is_binary, bytes_max }
    }

    pub(super) async fn next(&mut self) -> Result<Option<BytesMut>, HttpError> {
        let mut searched = 0;
        loop {
            if let Some(piece) = self.cut(searched) {
                return Ok(Some(piece));
            }
            searched = self.buffer.len();
            if searched > self.bytes_max {
                return Err(HttpError::Malformed("a line is too long".into()));
            }
            let Some(frame) = self.body.frame().await else { return Ok(None) };
            if let Some(data) = frame.map_err(|error| broken(&error))?.data_ref() {
                self.buffer.extend_from_slice(data);
            }
        }
    }

    /// The first piece, if all of it has come. No line ends within the first `searched` bytes.
    fn cut(&mut self, searched: usize) -> Option<BytesMut> {
        if self.is_binary {
            let (length, rest) = self.buffer.split_first_chunk()?;
            let length = rest.get(..u32::from_le_bytes(*length) as usize)?.len();
            return Some(self.buffer.split_to(size_of::<u32>() + length).split_off(size_of::<u32>()));
        }
        let end = self.buffer[searched..].iter().position(|byte| *byte == b'\n')?;
        Some(self.buffer.split_to(searched + end + 1))
    }
}
