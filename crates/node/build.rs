//! Gives the build a fingerprint, from all that could change a chunk's bytes or a message's.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::Path;
use std::process::Command;
use std::{env, fs, io};

const SOURCES: &[&str] = &[
    "../../Cargo.lock",
    "../model/src",
    "../protocol/src",
    "../storage/src",
    "../compute/src",
    "../estimator/src",
    "../sql/src",
    "../programs/src",
    "../transport/src",
    "../node/src",
    // Of the server, only tokens' records pass between nodes.
    "../server/src/auth",
];

fn main() -> io::Result<()> {
    let mut hasher = DefaultHasher::new();
    let compiler = Command::new(env::var_os("RUSTC").unwrap_or("rustc".into())).arg("--version").output()?.stdout;
    (compiler, env::var_os("TARGET")).hash(&mut hasher);
    for source in SOURCES {
        println!("cargo::rerun-if-changed={source}");
        absorb(Path::new(source), &mut hasher)?;
    }
    println!("cargo::rustc-env=FIRSTLIGHT_BUILD={:016x}", hasher.finish());
    Ok(())
}

fn absorb(path: &Path, hasher: &mut DefaultHasher) -> io::Result<()> {
    if !path.is_dir() {
        (path, fs::read(path)?).hash(hasher);
        return Ok(());
    }
    let mut entries = fs::read_dir(path)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
    entries.sort();
    entries.iter().try_for_each(|entry| absorb(entry, hasher))
}
