//! The `extends` key: a scenario file that starts from the content of another file.

use std::path::{Path, PathBuf};

use toml::{Table, Value};

use crate::ScenarioError;
use crate::error::require;

/// Reads the file at `path`, over the content of the files that it extends.
pub(crate) fn load_table(path: &Path) -> Result<Table, ScenarioError> {
    load_extended_table(path, &mut Vec::new())
}

fn load_extended_table(path: &Path, visited: &mut Vec<PathBuf>) -> Result<Table, ScenarioError> {
    let to_read_error = |source| ScenarioError::Read { path: path.to_owned(), source };
    let text = std::fs::read_to_string(path).map_err(to_read_error)?;
    let canonical_path = path.canonicalize().map_err(to_read_error)?;
    require!(!visited.contains(&canonical_path), "extends", "{} extends itself", path.display());
    visited.push(canonical_path);
    let mut table: Table = toml::from_str(text.trim_start_matches('\u{feff}'))
        .map_err(|error| ScenarioError::Syntax(format!("{}: {error}", path.display())))?;
    match table.remove("extends") {
        None => Ok(table),
        Some(Value::String(base_name)) => {
            let base_path = path.parent().unwrap_or(path).join(base_name);
            let mut base = load_extended_table(&base_path, visited)?;
            merge_table(&mut base, table);
            Ok(base)
        }
        Some(other) => Err(ScenarioError::new("extends", format!("expected a path, got {other}"))),
    }
}

/// Tables are merged key by key. Any other value of `overrides`, a list too, replaces the base's.
fn merge_table(base: &mut Table, overrides: Table) {
    for (key, value) in overrides {
        match (base.get_mut(&key), value) {
            (Some(Value::Table(inner_base)), Value::Table(inner)) => merge_table(inner_base, inner),
            (_, value) => drop(base.insert(key, value)),
        }
    }
}
