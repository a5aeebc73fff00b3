//! Holds the node's modules to the layers that `ARCHITECTURE.md` draws.

use std::fs;
use std::path::Path;

const ARCHITECTURE: &str = include_str!("../../../ARCHITECTURE.md");

#[test]
fn a_module_uses_only_the_layers_below_it() {
    let layers = layers();
    assert!(layers.len() > 1, "the layers were not found");
    for (depth, layer) in layers.iter().enumerate() {
        for module in layer {
            let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("src").join(module);
            let parts = [path.with_extension("rs"), path].into_iter().filter(|part| part.exists());
            let source: String = parts.map(|part| source_of(&part)).collect();
            assert!(!source.is_empty(), "there is no module `{module}`");
            for other in layers[..=depth].iter().flatten().filter(|other| *other != module) {
                assert!(!source.contains(&format!("crate::{other}::")), "`{module}` uses `{other}`");
            }
        }
    }
}

/// The modules of each row of the drawing, from the top.
fn layers() -> Vec<Vec<&'static str>> {
    let lines = ARCHITECTURE.lines().skip_while(|line| *line != "## Layers of a node");
    let rows = lines.skip_while(|line| !line.starts_with("    ")).map_while(|line| line.strip_prefix("    "));
    rows.map(|row| row.split("  ").next().unwrap_or(row).split(", ").collect()).collect()
}

/// The code in a file or a directory, without its comments.
fn source_of(path: &Path) -> String {
    if path.is_dir() {
        return fs::read_dir(path).unwrap().map(|entry| source_of(&entry.unwrap().path())).collect();
    }
    fs::read_to_string(path).unwrap().lines().filter(|line| !line.trim_start().starts_with("//")).collect()
}
