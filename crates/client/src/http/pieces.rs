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
    form: Form,
}

impl Form {
    pub(super) fn lines(bytes_max: usize) -> Self {
        Self { media: api::LINES, bytes_max }
    }
}

impl Pieces {
    pub(super) fn new(body: Incoming, form: Form) -> Self {
        Self { body, buffer: BytesMut::new(), form }
    }

    pub(super) async fn next(&mut self) -> Result<Option<BytesMut>, HttpError> {
        let mut searched = 0;
        loop {
            if let Some(piece) = self.cut(searched) {
                return Ok(Some(piece));
            }
            searched = self.buffer.len();
            if searched > self.form.bytes_max {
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
        if self.form.media == api::BINARY {
            let (length, rest) = self.buffer.split_first_chunk()?;
            let length = rest.get(..u32::from_le_bytes(*length) as usize)?.len();
            return Some(self.buffer.split_to(size_of::<u32>() + length).split_off(size_of::<u32>()));
        }
        let end = self.buffer[searched..].iter().position(|byte| *byte == b'\n')?;
        Some(self.buffer.split_to(searched + end + 1))
    }
}
