//! Old changes' texts, compressed against earlier ones.
//!
//! A roster keeps every text, since whoever has an older roster needs them all. A change of the whole station list repeats each
//! gauge's record, so little of its text is new. One that does bring much serves later ones as a dictionary.

use std::sync::Arc;

use zstd::zstd_safe::{CCtx, CParameter, DCtx, compress_bound};

/// The dictionary's texts together, which leaves room for the longest text in a window of 2^23 bytes.
const DICTIONARY_BYTES_MAX: usize = 6 << 20;
/// What repeats is a record's key, name and place, which the usual search for far matches would mostly step over.
const PARAMETERS: [CParameter; 5] = [
    CParameter::WindowLog(23),
    CParameter::EnableLongDistanceMatching(true),
    CParameter::LdmMinMatch(24),
    CParameter::LdmHashRateLog(4),
    CParameter::LdmHashLog(19),
];
/// A text joins the dictionary unless it has shrunk to one part in so many.
const SHRINKING_MIN: usize = 16;

/// One text. Cheap to clone.
#[derive(Debug, Clone)]
pub(super) struct Packed {
    /// Those of the dictionary, and then its own. Each was compressed against all before it.
    frames: Vec<Arc<Frame>>,
}

#[derive(Debug)]
struct Frame {
    bytes: Box<[u8]>,
    text_bytes: usize,
}

impl Packed {
    pub(super) fn new(text: &str, last: Option<&Self>) -> Self {
        let mut frames = last.map_or(Vec::new(), |last| last.frames.clone());
        frames.pop_if(|frame| frame.bytes.len() * SHRINKING_MIN < frame.text_bytes);
        if frames.iter().map(|frame| frame.text_bytes).sum::<usize>() > DICTIONARY_BYTES_MAX {
            frames.clear();
        }
        let (dictionary, mut bytes) = (unpack(&frames), Vec::with_capacity(compress_bound(text.len())));
        let mut context = CCtx::create();
        PARAMETERS
            .into_iter()
            .try_for_each(|parameter| context.set_parameter(parameter).map(drop))
            .and_then(|()| context.ref_prefix(&dictionary))
            .and_then(|_| context.compress2(&mut bytes, text.as_bytes()))
            .expect("the parameters are in range, and there is room for any outcome");
        frames.push(Arc::new(Frame { bytes: bytes.as_slice().into(), text_bytes: text.len() }));
        Self { frames }
    }

    pub(super) fn text(&self) -> String {
        let mut texts = unpack(&self.frames);
        let own = texts.split_off(texts.len() - self.frames.last().map_or(0, |frame| frame.text_bytes));
        String::from_utf8(own).expect("it was a text when it was packed")
    }
}

/// All these texts, one after another.
fn unpack(frames: &[Arc<Frame>]) -> Vec<u8> {
    let (mut texts, mut start) = (vec![0; frames.iter().map(|frame| frame.text_bytes).sum()], 0);
    for frame in frames {
        let (dictionary, rest) = texts.split_at_mut(start);
        let mut context = DCtx::create();
        start += context
            .ref_prefix(dictionary)
            .and_then(|_| context.decompress(&mut rest[..frame.text_bytes], &frame.bytes))
            .expect("this process has packed it, against that dictionary");
    }
    texts
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn every_text_comes_back_and_one_that_repeats_an_earlier_list_takes_little_room() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let lists =
            [(); 7].map(|()| Vec::from_iter((0..12_000).map(|_| hex::encode(rng.random::<[u8; 32]>()))));
        let (mut kept, mut last) = (Vec::<(Packed, String)>::new(), None);
        // The seven lists overflow the dictionary.
        for (list, is_known) in [(0, false), (0, true), (1, false), (0, true), (1, true)]
            .into_iter()
            .chain((2..7).map(|list| (list, false)))
            .chain([(6, true)])
        {
            let period: u32 = rng.random();
            let record = |key| format!("[[sensor]]\nkey = \"{key}\"\nperiod_s = {period}\n\n");
            let text = String::from_iter(lists[list].iter().map(record));
            let packed = Packed::new(&text, last.as_ref());
            let bytes = packed.frames.last().unwrap().bytes.len();
            assert_eq!(bytes * SHRINKING_MIN < text.len(), is_known, "{bytes} bytes");
            last = Some(packed.clone());
            kept.push((packed, text));
        }
        assert!(kept.iter().all(|(packed, text)| packed.text() == *text));
    }
}
