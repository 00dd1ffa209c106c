//! The folder that a drill runs in, and the harm done to the nodes' files there.

use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use rand::Rng;
use rand::seq::IndexedRandom;

/// The bytes that one `rot` flips in a node's files.
const ROT_BYTES: usize = 16;

/// Waits for the end of its input, which comes however the drill ends, then removes the folder. The
/// second try is for nodes that were still dying during the first.
const JANITOR: &str = r#"read -r _; rm -rf -- "$1" 2>/dev/null || { sleep 1; rm -rf -- "$1"; }"#;

/// A new folder that goes when the drill does, even if the drill is killed.
pub struct Scratch {
    path: PathBuf,
    janitor: Option<Child>,
}

impl Scratch {
    /// Makes a folder of its own inside `parent`. If it is to `keep`, nothing removes it.
    pub fn new(parent: &Path, keep: bool) -> io::Result<Self> {
        fs::create_dir_all(parent)?;
        let path = std::path::absolute(parent.join(format!("tidewatch-{:08x}", rand::random::<u32>())))?;
        fs::create_dir(&path)?;
        let mut janitor = Command::new("sh");
        janitor.args(["-c", JANITOR, "janitor"]).arg(&path).stdin(Stdio::piped()).process_group(0);
        Ok(Self { janitor: (!keep).then(|| janitor.spawn()).transpose()?, path })
    }

    /// Where it is.
    pub fn path(&self) -> &Path {
        &self.path
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        // Waiting closes its input first.
        self.janitor.as_mut().map(Child::wait);
    }
}

/// The names in a folder, in order.
fn names(folder: &Path) -> io::Result<Vec<OsString>> {
    let mut names = folder.read_dir()?.map(|entry| Ok(entry?.file_name())).collect::<io::Result<Vec<_>>>()?;
    names.sort();
    Ok(names)
}

/// Removes a file or a whole folder, if it is there.
pub(super) fn remove(path: &Path) -> io::Result<()> {
    match if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) } {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

/// Copies a folder of files.
pub(super) fn copy(from: &Path, to: &Path) -> io::Result<()> {
    fs::create_dir(to)?;
    names(from)?.iter().try_for_each(|name| fs::copy(from.join(name), to.join(name)).map(drop))
}

/// Flips bytes, each in a file drawn at random, so that the small and vital files get their share.
pub(super) fn rot(folder: &Path, rng: &mut impl Rng) -> io::Result<()> {
    let mut files = Vec::new();
    for name in names(folder)? {
        let file = File::options().read(true).write(true).open(folder.join(name))?;
        files.extend(Some((file.metadata()?.len(), file)).filter(|&(size, _)| size > 0));
    }
    for _ in 0..ROT_BYTES {
        let Some((size, file)) = files.choose(rng) else { break };
        let (offset, mut byte) = (rng.random_range(0..*size), [0]);
        file.read_exact_at(&mut byte, offset)?;
        file.write_all_at(&[byte[0] ^ rng.random_range(1..=u8::MAX)], offset)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn rot_flips_bytes_of_the_folder_and_not_of_its_copy() {
        let scratch = Scratch::new(&std::env::temp_dir(), false).unwrap();
        let [data, snapshot] = ["data", "snapshot"].map(|name| scratch.path().join(name));
        fs::create_dir(&data).unwrap();
        fs::write(data.join("empty"), []).unwrap();
        fs::write(data.join("log"), vec![0; 1 << 16]).unwrap();
        copy(&data, &snapshot).unwrap();

        rot(&data, &mut rand_chacha::ChaCha8Rng::seed_from_u64(1)).unwrap();
        let flipped =
            |folder: &Path| fs::read(folder.join("log")).unwrap().iter().filter(|&&byte| byte != 0).count();
        assert_eq!((flipped(&data), flipped(&snapshot)), (ROT_BYTES, 0));
    }
}
