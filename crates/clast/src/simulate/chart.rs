//! Draws rank and loss tolerance against node losses as SVG.

use std::fmt::{self, Display, Formatter};

use clast_planner::simulation::{Sample, SimulationReport, StrategyReport};

const PLOT_WIDTH: f64 = 390.0;
const PLOT_HEIGHT: f64 = 230.0;
const MAX_TICK_COUNT: usize = 6;
/// Widths and dashes differ so that lines remain visible where they coincide.
const LINE_STYLES: [&str; 5] = [
    r##"stroke="#9ecbf0" stroke-width="7""##,
    r##"stroke="#0b5cad" stroke-width="2.5""##,
    r##"stroke="#c62f24" stroke-width="2""##,
    r##"stroke="#e08a00" stroke-width="2" stroke-dasharray="7 4""##,
    r##"stroke="#57606a" stroke-width="2" stroke-dasharray="2 4""##,
];

/// Displays a report as an SVG document.
pub struct Chart<'a>(pub &'a SimulationReport);

struct Panel {
    left: usize,
    title: &'static str,
    subtitle: String,
    /// Values below this break a promise.
    threshold: usize,
    get_value: fn(&Sample) -> usize,
}

impl Display for Chart<'_> {
    fn fmt(&self, output: &mut Formatter<'_>) -> fmt::Result {
        let profile = self.0.config.profile;
        writeln!(
            output,
            r##"<svg xmlns="http://www.w3.org/2000/svg" width="940" height="390" viewBox="0 0 940 390" font-family="system-ui, sans-serif" font-size="12" fill="#424a53">
<title>Rank and loss tolerance under churn</title>
<rect width="940" height="390" rx="8" fill="white"/>"##
        )?;
        let rank = Panel {
            left: 50,
            title: "Rank of the weakest volume",
            subtitle: format!("Below {}, the data is lost", profile.symbol_count()),
            threshold: profile.symbol_count(),
            get_value: |sample| sample.rank,
        };
        let tolerance = Panel {
            left: 520,
            title: "Node losses that it tolerates, at most",
            subtitle: format!(
                "Upper bound from a search. Clast also proves at least {}",
                profile.tolerance()
            ),
            threshold: profile.tolerance(),
            get_value: |sample| sample.fatal_loss_size.saturating_sub(1),
        };
        self.draw_panel(output, &rank)?;
        self.draw_panel(output, &tolerance)?;
        for (index, (report, style)) in self.iter_series().enumerate() {
            writeln!(
                output,
                r#"<g transform="translate({} 368)"><path d="M0 0h30" {style}/><text x="38" y="4">{}</text></g>"#,
                50 + index * 176,
                report.strategy
            )?;
        }
        writeln!(output, "</svg>")
    }
}

impl Chart<'_> {
    fn iter_series(&self) -> impl Iterator<Item = (&StrategyReport, &str)> {
        let reports = self.0.strategies.iter();
        let reports = reports.filter(|report| !report.samples.is_empty());
        // The first style is the background of a second certified strategy.
        let unused_count = LINE_STYLES.len() - reports.clone().count();
        reports.zip(LINE_STYLES.into_iter().skip(unused_count))
    }

    fn draw_panel(&self, output: &mut Formatter<'_>, panel: &Panel) -> fmt::Result {
        let Panel {
            left,
            title,
            subtitle,
            threshold,
            get_value,
        } = panel;
        let samples = self.iter_series().flat_map(|(report, _)| &report.samples);
        let (min_value, max_value) = (samples.map(get_value))
            .fold((threshold - 1, *threshold), |(min, max), value| {
                (min.min(value), max.max(value))
            });
        let loss_count = self.0.strategies[0].node_loss_count;
        let get_x = |count: usize| PLOT_WIDTH * count as f64 / loss_count as f64;
        let get_y = |value: usize| {
            let fraction = (max_value - value) as f64 / (max_value - min_value) as f64;
            PLOT_HEIGHT * (0.04 + 0.92 * fraction)
        };
        writeln!(
            output,
            r##"<g transform="translate({left} 66)">
<text y="-36" font-size="15" font-weight="600" fill="#1f2328">{title}</text><text y="-16">{subtitle}</text>
<path d="M0 {:.1}H{PLOT_WIDTH}V{PLOT_HEIGHT}H0z" fill="#fdf0ee"/>
<text x="{}" y="{PLOT_HEIGHT}" dy="40" text-anchor="middle">Nodes lost and replaced, in a cluster of {}</text>"##,
            get_y(*threshold),
            PLOT_WIDTH / 2.0,
            self.0.config.node_count
        )?;
        let step = choose_tick_step((max_value - min_value).div_ceil(2));
        for value in (min_value..=max_value).filter(|value| value % step == threshold % step) {
            writeln!(
                output,
                r##"<path d="M0 {0:.1}H{PLOT_WIDTH}" stroke="#e1e4e8"/><text x="-8" y="{0:.1}" dy="4" text-anchor="end">{value}</text>"##,
                get_y(value)
            )?;
        }
        for count in (0..=loss_count).step_by(choose_tick_step(loss_count)) {
            writeln!(
                output,
                r#"<text x="{:.1}" y="{PLOT_HEIGHT}" dy="18" text-anchor="middle">{count}</text>"#,
                get_x(count)
            )?;
        }
        for (report, style) in self.iter_series() {
            write!(
                output,
                r#"<polyline fill="none" stroke-linejoin="round" {style} points=""#
            )?;
            for sample in &report.samples {
                let (x, y) = (get_x(sample.node_loss_count), get_y(get_value(sample)));
                write!(output, "{x:.1},{y:.1} ")?;
            }
            writeln!(output, r#""/>"#)?;
        }
        writeln!(output, "</g>")
    }
}

/// Returns the smallest of 1, 2, 5, 10, 20, ... that divides `span` into few enough intervals.
fn choose_tick_step(span: usize) -> usize {
    (0..usize::MAX.ilog10())
        .flat_map(|exponent| [1, 2, 5].map(|factor| factor * 10_usize.pow(exponent)))
        .find(|step| span / step < MAX_TICK_COUNT)
        .unwrap_or(span)
}
