//! The crate's structure: its modules import each other in one direction only, and `safety` knows nothing of time.

#![allow(clippy::unwrap_used, reason = "a test stops at its first surprise")]

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

/// Each module may import only those before it.
const LAYERS: [&str; 21] = [
    "tuning",
    "keys",
    "storage",
    "wire",
    "election",
    "safety",
    "engine",
    "mesh",
    "timers",
    "peers",
    "context",
    "aggregation",
    "clock",
    "broadcast",
    "mempool",
    "freshness",
    "liveness",
    "sync",
    "health",
    "machine",
    "epoch",
];

#[test]
fn every_module_has_a_layer() {
    let stem = |path: PathBuf| path.file_stem().unwrap().to_str().unwrap().to_owned();
    let modules = BTreeSet::from_iter(children(&source_folder()).map(stem).filter(|name| name != "lib"));
    assert_eq!(modules, BTreeSet::from(LAYERS.map(str::to_owned)));
}

#[test]
fn no_module_imports_a_later_one() {
    for (at, module) in LAYERS.iter().enumerate() {
        for import in imports(module) {
            assert!(LAYERS[..=at].contains(&import), "`{module}` imports `{import}`");
        }
    }
}

/// Of the earlier layers, only `tuning` has anything to do with time.
#[test]
fn safety_knows_nothing_of_time() {
    let tuning = code("tuning");
    let durations = tuning.lines().filter(|line| line.contains("Duration") || line.contains("_MS:"));
    let timers = durations.filter_map(|line| words(line).skip_while(|&word| word != "const").nth(1));
    let banned = BTreeSet::from_iter(timers.chain(["Time", "Duration", "Instant", "SystemTime"]));
    assert!(banned.contains("CHECKPOINT_PAUSE"), "the timers of `tuning` were not found");
    let safety = code("safety");
    assert_eq!(words(&safety).find(|word| banned.contains(word)), None);
}

/// The modules that a module names in a path from the crate's root.
fn imports(module: &str) -> BTreeSet<&'static str> {
    let code = code(module);
    let paths = code.split("crate::").skip(1).chain(code.split("super::super::").skip(1));
    let names = paths.flat_map(|path| match path.strip_prefix('{') {
        Some(list) => list.split(';').next().unwrap().split(',').filter_map(|it| words(it).next()).collect(),
        None => Vec::from_iter(words(path).next()),
    });
    BTreeSet::from_iter(names).into_iter().map(home).collect()
}

/// The module that a name at the crate's root comes from.
fn home(name: &str) -> &'static str {
    let defines = |module: &&str| {
        let code = code(module);
        let public = code.lines().filter_map(|line| line.strip_prefix("pub "));
        public.filter(|item| !item.starts_with("use ")).any(|item| words(item).nth(1) == Some(name))
    };
    let home = LAYERS.into_iter().find(|&module| module == name).or_else(|| LAYERS.into_iter().find(defines));
    home.unwrap_or_else(|| panic!("no module defines `{name}`"))
}

/// All the code of a module, without its comments and unit tests.
fn code(module: &str) -> String {
    let folder = source_folder().join(module);
    read(&if folder.is_dir() { folder } else { folder.with_extension("rs") })
}

fn read(path: &Path) -> String {
    if path.is_dir() {
        return children(path).map(|child| read(&child)).collect();
    }
    let text = fs::read_to_string(path).unwrap();
    let lines = text.lines().take_while(|&line| line != "mod tests {");
    lines.filter(|line| !line.trim_start().starts_with("//")).flat_map(|line| [line, "\n"]).collect()
}

fn words(code: &str) -> impl Iterator<Item = &str> {
    code.split(|letter: char| !letter.is_alphanumeric() && letter != '_').filter(|word| !word.is_empty())
}

fn children(folder: &Path) -> impl Iterator<Item = PathBuf> {
    fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path())
}

fn source_folder() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("src")
}
