//! Sets `WITNESS_RELAY_COMMIT` for the crate: from the environment, else from Git, else "unknown".

use std::path::Path;
use std::process::Command;

const VARIABLE: &str = "WITNESS_RELAY_COMMIT";

fn main() {
    println!("cargo::rerun-if-env-changed={VARIABLE}");
    let commit = std::env::var(VARIABLE).ok().filter(|commit| !commit.is_empty());
    let commit = commit.or_else(read_commit).unwrap_or_else(|| "unknown".to_owned());
    println!("cargo::rustc-env={VARIABLE}={commit:.12}");
}

fn read_commit() -> Option<String> {
    // An unpacked source archive may lie inside an unrelated repository.
    run_git(&["ls-files", "--error-unmatch", "build.rs"])?;
    // A commit or a checkout appends to the reflog of HEAD.
    for name in ["HEAD", "logs/HEAD"] {
        let path = run_git(&["rev-parse", "--git-path", name])?;
        if Path::new(&path).exists() {
            println!("cargo::rerun-if-changed={path}");
        }
    }
    run_git(&["rev-parse", "HEAD"])
}

fn run_git(arguments: &[&str]) -> Option<String> {
    let output = Command::new("git").args(arguments).output().ok()?;
    output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().to_owned())
}
