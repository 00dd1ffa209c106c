//! What a restore has to say while it works.

/// News for the operator, which stops nothing.
#[derive(Debug)]
pub enum Notice {
    /// Something that they should know, as a sentence.
    Warning(String),
    /// How far the copy from an archive has come.
    Copied {
        /// The entries so far.
        done: u64,
        /// All that are to be copied.
        whole: u64,
    },
}

pub(crate) type Tell<'a> = &'a dyn Fn(Notice);
