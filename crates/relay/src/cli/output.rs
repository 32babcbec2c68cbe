//! Text for people: tables and units.

use std::fmt::Display;
use std::io::{self, Write};

use anyhow::Result;
use comfy_table::{Table, presets};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

/// Like `println!`, but without a panic.
pub fn print_line(text: impl Display) -> Result<()> {
    ignore_closed_pipe(writeln!(io::stdout(), "{text}").map_err(Into::into))
}

/// For the `result` of a write to standard output. A reader such as `head` has seen enough, and the
/// command must still reach its own result.
pub fn ignore_closed_pipe(result: Result<()>) -> Result<()> {
    result.or_else(|error| match error.downcast_ref().map(io::Error::kind) {
        Some(io::ErrorKind::BrokenPipe) => Ok(()),
        _ => Err(error),
    })
}

/// The bar draws on standard error, and only if that is a terminal.
pub fn create_progress_bar(template: &str, total_count: u64) -> ProgressBar {
    ProgressBar::new(total_count)
        .with_style(ProgressStyle::with_template(template).expect("the template is valid"))
        .with_finish(ProgressFinish::AndClear)
}

/// Aligns `rows` in columns, under `header` unless it is empty.
pub fn format_table<const N: usize>(
    header: &[&str],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let mut table = Table::new();
    table.load_style(presets::NOTHING);
    if !header.is_empty() {
        table.set_header(header);
    }
    // A cell can hold a peer's text, which must not reach the terminal as a control sequence.
    table.add_rows(rows.into_iter().map(|row| row.map(|cell| cell.replace(char::is_control, "?"))));
    table.column_iter_mut().for_each(|column| _ = column.set_padding((0, 2)));
    table.trim_fmt()
}

/// Returns indented JSON. `serde_json` leaves the control characters from U+007F on unescaped, and
/// a peer's text can contain them.
pub fn format_json(value: &impl serde::Serialize) -> Result<String> {
    let mut json = serde_json::to_string_pretty(value)?;
    for control in '\u{7f}'..='\u{9f}' {
        json = json.replace(control, &format!("\\u{:04x}", u32::from(control)));
    }
    Ok(json)
}

pub fn format_optional(value: Option<impl Display>) -> String {
    value.map_or("-".to_owned(), |value| value.to_string())
}

pub fn format_bytes(byte_count: u64) -> String {
    indicatif::HumanBytes(byte_count).to_string()
}

/// Returns the name that a unit variant has in JSON.
pub fn format_variant(variant: impl serde::Serialize) -> String {
    std::fmt::from_fn(|formatter| variant.serialize(formatter)).to_string()
}

pub fn format_witness_count(count: u64) -> String {
    format!("{count} witness{}", if count == 1 { "" } else { "es" })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn prints_no_control_character_of_a_value() {
        let text = "a\u{1b}[2J\r\u{7f}\u{9b}2J";
        assert_eq!(format_table(&[], [[text.to_owned()]]), "a?[2J???2J");
        let json = format_json(&text).unwrap();
        assert!(!json.contains(char::is_control), "{json:?}");
        assert_eq!(serde_json::from_str::<String>(&json).unwrap(), text);
    }
}
