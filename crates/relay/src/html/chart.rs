//! Line charts as inline SVG. Every `class` is a rule in `report.css`.

use super::escape_text;

const WIDTH: f64 = 960.0;
const HEIGHT: f64 = 300.0;
const MARGIN_LEFT: f64 = 56.0;
const MARGIN_RIGHT: f64 = 36.0;
const MARGIN_TOP: f64 = 24.0;
const MARGIN_BOTTOM: f64 = 40.0;
const TICK_COUNT_MAX: f64 = 8.0;

/// Runs from 0 to a multiple of a round step.
pub struct Axis {
    title: &'static str,
    step: f64,
    max: f64,
    /// Added to each label.
    origin: u64,
}

impl Axis {
    pub fn new(title: &'static str, largest_value: f64) -> Self {
        let largest_value = largest_value.max(1.0);
        let step_min = largest_value / TICK_COUNT_MAX;
        let magnitude = 10f64.powf(step_min.log10().floor());
        let mut steps = [1.0, 2.0, 5.0].into_iter().map(|factor| factor * magnitude);
        let step = steps.find(|&step| step >= step_min).unwrap_or(10.0 * magnitude);
        Self { title, step, max: (largest_value / step).ceil() * step, origin: 0 }
    }

    /// Returns an axis with whole steps, on which 0 has the label `origin`.
    pub fn for_integers(title: &'static str, origin: u64, largest_value: f64) -> Self {
        let axis = Self::new(title, largest_value);
        Self { step: axis.step.max(1.0), origin, ..axis }
    }

    fn format_tick(&self, tick: f64) -> String {
        match self.origin {
            0 => tick.to_string(),
            origin => origin.saturating_add(tick as u64).to_string(),
        }
    }

    fn list_ticks(&self) -> impl Iterator<Item = f64> {
        let count = (self.max / self.step).round() as u32;
        (0..=count).map(|index| (f64::from(index) * self.step * 10.0).round() / 10.0)
    }
}

/// Values beyond an axis, infinity included, are drawn at its end.
pub struct Chart {
    x_axis: Axis,
    y_axis: Axis,
    elements: Vec<String>,
}

impl Chart {
    pub fn new(x_axis: Axis, y_axis: Axis) -> Self {
        Self { x_axis, y_axis, elements: Vec::new() }
    }

    fn project_point(&self, (x, y): (f64, f64)) -> (f64, f64) {
        let (x, y) = ((x / self.x_axis.max).clamp(0.0, 1.0), (y / self.y_axis.max).clamp(0.0, 1.0));
        (
            MARGIN_LEFT + x * (WIDTH - MARGIN_LEFT - MARGIN_RIGHT),
            HEIGHT - MARGIN_BOTTOM - y * (HEIGHT - MARGIN_TOP - MARGIN_BOTTOM),
        )
    }

    fn format_line(&self, class: &str, points: impl IntoIterator<Item = (f64, f64)>) -> String {
        let points = points.into_iter().map(|point| self.project_point(point));
        let points: Vec<String> = points.map(|(x, y)| format!("{x:.1},{y:.1}")).collect();
        format!(r#"<polyline class="{class}" points="{}"/>"#, points.join(" "))
    }

    pub fn add_line(&mut self, class: &str, points: impl IntoIterator<Item = (f64, f64)>) {
        self.elements.push(self.format_line(class, points));
    }

    pub fn add_marker(&mut self, class: &str, point: (f64, f64), tooltip: &str) {
        let ((x, y), tooltip) = (self.project_point(point), escape_text(tooltip));
        self.elements.push(format!(
            r#"<circle class="{class}" cx="{x:.1}" cy="{y:.1}" r="3"><title>{tooltip}</title></circle>"#
        ));
    }

    /// Shades the whole height between two values of x.
    pub fn add_band(&mut self, class: &str, start: f64, end: f64, tooltip: &str) {
        let (left, top) = self.project_point((start, f64::INFINITY));
        let (right, bottom) = self.project_point((end, 0.0));
        let (width, height, tooltip) =
            ((right - left).max(1.0), bottom - top, escape_text(tooltip));
        self.elements.push(format!(
            r#"<rect class="{class}" x="{left:.1}" y="{top}" width="{width:.1}" height="{height}"><title>{tooltip}</title></rect>"#
        ));
    }

    /// `legend` has a class and a label for each series.
    pub fn render_figure(&self, legend: &[(&str, &str)]) -> String {
        let format_text = |x: f64, y: f64, anchor: &str, text: &dyn std::fmt::Display| {
            format!(r#"<text x="{x:.1}" y="{y:.1}" text-anchor="{anchor}">{text}</text>"#)
        };
        let mut parts = vec![format!(r#"<figure><svg viewBox="0 0 {WIDTH} {HEIGHT}" role="img">"#)];
        for tick in self.y_axis.list_ticks() {
            let (x, y) = self.project_point((0.0, tick));
            parts.push(self.format_line("grid", [(0.0, tick), (f64::INFINITY, tick)]));
            parts.push(format_text(x - 8.0, y + 4.0, "end", &self.y_axis.format_tick(tick)));
        }
        for tick in self.x_axis.list_ticks() {
            let (x, y) = self.project_point((tick, 0.0));
            parts.push(format_text(x, y + 18.0, "middle", &self.x_axis.format_tick(tick)));
        }
        parts.push(format_text(0.0, 12.0, "start", &self.y_axis.title));
        parts.push(format_text(WIDTH - MARGIN_RIGHT, HEIGHT - 3.0, "end", &self.x_axis.title));
        parts.extend(self.elements.iter().cloned());
        parts.push("</svg><figcaption>".to_owned());
        let format_entry =
            |(class, label): &(_, _)| format!(r#"<span class="{class}">{label}</span>"#);
        parts.extend(legend.iter().map(format_entry));
        parts.push("</figcaption></figure>".to_owned());
        parts.join("\n")
    }
}
