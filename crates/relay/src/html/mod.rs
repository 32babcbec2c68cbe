//! Pages without scripts or external resources, for the reports of the relay and the test network.

pub mod chart;

/// Makes `text` safe as the content of an element or a quoted attribute.
pub fn escape_text(text: &str) -> String {
    let text = text.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;");
    text.replace('"', "&quot;")
}

/// Returns a whole page. `title` is text, and `body` is HTML.
pub fn render_document(title: &str, body: &str) -> String {
    let (title, style) = (escape_text(title), include_str!("report.css"));
    format!(
        r#"<!doctype html>
<html lang="en">
<meta charset="utf-8">
<meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
<meta name="viewport" content="width=device-width, initial-scale=1">
<title>{title}</title>
<style>{style}</style>
<h1>{title}</h1>
{body}</html>
"#
    )
}

/// The cells of `rows` are text.
pub fn render_table<const N: usize>(
    titles: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let render_row = |row: [String; N]| {
        format!(
            "<tr>{}</tr>\n",
            row.map(|cell| format!("<td>{}</td>", escape_text(&cell))).concat()
        )
    };
    let rows: String = rows.into_iter().map(render_row).collect();
    if rows.is_empty() {
        return "<p>None.</p>".to_owned();
    }
    let head = titles.map(|title| format!("<th>{title}</th>")).concat();
    format!("<div class=\"scroll\"><table>\n<tr>{head}</tr>\n{rows}</table></div>")
}
