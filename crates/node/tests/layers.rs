//! The crate's structure: what serves clients is in layers, and what runs the protocol knows none of them.

#![allow(clippy::unwrap_used, reason = "a test stops at its first surprise")]

use std::fs;
use std::path::Path;

/// Each may import only those before it. Any other module comes before them all.
const LAYERS: [&str; 10] =
    ["failure", "archives", "river", "service", "retention", "coap", "http", "serving", "running", "lib"];

#[test]
fn no_module_imports_a_later_layer() {
    let mut seen = 0;
    for module in fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("src")).unwrap() {
        let path = module.unwrap().path();
        let place = LAYERS.iter().position(|&layer| path.file_stem().unwrap() == layer);
        seen += usize::from(place.is_some());
        let code = code(&path);
        for later in &LAYERS[place.map_or(0, |at| at + 1)..] {
            assert!(!code.contains(&format!("crate::{later}::")), "{} imports `{later}`", path.display());
        }
    }
    assert_eq!(seen, LAYERS.len(), "a layer has been renamed");
}

/// All the code of a module, without its comments.
fn code(path: &Path) -> String {
    if path.is_dir() {
        return fs::read_dir(path).unwrap().map(|child| code(&child.unwrap().path())).collect();
    }
    if path.extension().is_none_or(|ending| ending != "rs") {
        return String::new();
    }
    fs::read_to_string(path).unwrap().lines().filter(|line| !line.trim_start().starts_with("//")).collect()
}
