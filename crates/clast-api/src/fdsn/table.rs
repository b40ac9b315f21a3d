//! The output formats of fdsnws-availability.

use clast_mseed::{AccessRestriction, AvailabilityRow, Channel, Interval};
use clast_planner::Timestamp;
use serde_json::{Map, Value, json};

use super::request::is_foreign_syntax;
use super::{TEXT_TYPE, format_timestamp};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Format {
    Text,
    GeoCsv,
    Json,
    /// Lines for a dataselect POST request.
    Request,
}

/// A span, or an extent of `span_count` spans.
pub(super) struct Row<'a> {
    pub channel: &'a Channel,
    pub quality: char,
    pub sample_rate: f64,
    pub interval: Interval,
    pub updated_at: Timestamp,
    pub span_count: usize,
    pub restriction: &'static str,
}

impl<'a> Row<'a> {
    pub fn new(channel: &'a Channel, row: &AvailabilityRow) -> Self {
        Self {
            channel,
            quality: row.quality,
            sample_rate: row.sample_rate,
            interval: row.interval,
            updated_at: Timestamp(row.updated_at),
            span_count: row.span_count,
            restriction: match row.restriction {
                AccessRestriction::Open => "OPEN",
                AccessRestriction::Partial => "PARTIAL",
                AccessRestriction::Restricted => "RESTRICTED",
            },
        }
    }
}

struct Column {
    title: &'static str,
    json_name: &'static str,
    /// The GeoCSV type.
    field_type: &'static str,
    get_value: fn(&Row<'_>) -> Value,
}

impl Column {
    fn get_unit(&self) -> &'static str {
        match self.field_type {
            "float" => "hertz",
            "datetime" => "ISO_8601",
            _ => "unitless",
        }
    }

    fn format_cell(&self, row: &Row<'_>, format: Format) -> String {
        match ((self.get_value)(row), format) {
            (Value::String(text), Format::GeoCsv) if text.contains(['|', '"']) => {
                format!("\"{}\"", text.replace('"', "\"\""))
            }
            (Value::String(text), Format::Text | Format::Request) if text.is_empty() => {
                "--".to_owned()
            }
            // A wildcard stands for each character of a stored code that a request cannot have.
            (Value::String(text), Format::Request) => text.replace(
                |character| is_foreign_syntax(character) || ",=#".contains(character),
                "?",
            ),
            (Value::String(text), _) => text,
            (number, _) => number.to_string(),
        }
    }
}

/// The format and columns of an answer.
pub(super) struct Layout {
    pub format: Format,
    pub is_extent: bool,
    pub has_quality: bool,
    pub has_sample_rate: bool,
    pub has_update_time: bool,
}

impl Layout {
    fn list_columns(&self) -> Vec<Column> {
        let mut columns = Vec::new();
        let mut add_column = |title, json_name, field_type, get_value| {
            columns.push(Column {
                title,
                json_name,
                field_type,
                get_value,
            })
        };
        let has_details = self.format != Format::Request;
        add_column("Network", "network", "string", |row| {
            json!(row.channel.get_codes()[0])
        });
        add_column("Station", "station", "string", |row| {
            json!(row.channel.get_codes()[1])
        });
        add_column("Location", "location", "string", |row| {
            json!(row.channel.get_codes()[2])
        });
        add_column("Channel", "channel", "string", |row| {
            json!(row.channel.get_codes()[3])
        });
        if has_details && self.has_quality {
            add_column("Quality", "quality", "string", |row| json!(row.quality));
        }
        if has_details && self.has_sample_rate {
            add_column("SampleRate", "samplerate", "float", |row| {
                json!(row.sample_rate)
            });
        }
        if self.format == Format::Json && !self.is_extent {
            return columns;
        }
        if self.format == Format::Request {
            // The nearest microsecond may exclude the first or last sample.
            add_column("Earliest", "earliest", "datetime", |row| {
                row.interval.round_outward().start.to_string().into()
            });
            add_column("Latest", "latest", "datetime", |row| {
                row.interval.round_outward().end.to_string().into()
            });
            return columns;
        }
        add_column("Earliest", "earliest", "datetime", |row| {
            row.interval.start.to_string().into()
        });
        add_column("Latest", "latest", "datetime", |row| {
            row.interval.end.to_string().into()
        });
        if self.has_update_time {
            add_column("Updated", "updated", "datetime", |row| {
                format_timestamp(row.updated_at).into()
            });
        }
        if self.is_extent {
            add_column("TimeSpans", "timespanCount", "integer", |row| {
                json!(row.span_count)
            });
            add_column("Restriction", "restriction", "string", |row| {
                json!(row.restriction)
            });
        }
        columns
    }

    /// Returns the content type and the text.
    pub(super) fn format_rows(&self, rows: &[Row<'_>]) -> (&'static str, String) {
        let columns = self.list_columns();
        let separator = if self.format == Format::GeoCsv {
            "|"
        } else {
            " "
        };
        let join_cells = |get_cell: &dyn Fn(&Column) -> String| {
            Vec::from_iter(columns.iter().map(get_cell)).join(separator) + "\n"
        };
        let titles = join_cells(&|column| column.title.into());
        let (content_type, mut text) = match self.format {
            Format::Json => return ("application/json", self.format_json(&columns, rows)),
            Format::Request => (TEXT_TYPE, String::new()),
            Format::Text => (TEXT_TYPE, format!("#{titles}")),
            Format::GeoCsv => {
                let units = join_cells(&|column| column.get_unit().into());
                let types = join_cells(&|column| column.field_type.into());
                let header = format!(
                    "#dataset: GeoCSV 2.0\n#delimiter: |\n#field_unit: {units}#field_type: {types}"
                );
                ("text/csv; charset=utf-8", header + &titles)
            }
        };
        text.extend(
            rows.iter()
                .map(|row| join_cells(&|column| column.format_cell(row, self.format))),
        );
        (content_type, text)
    }

    fn format_json(&self, columns: &[Column], rows: &[Row<'_>]) -> String {
        let groups = rows.chunk_by(|left, right| {
            let is_equal = |column: &Column| (column.get_value)(left) == (column.get_value)(right);
            !self.is_extent && columns.iter().all(is_equal)
        });
        let sources = groups.map(|group| {
            let fields = columns
                .iter()
                .map(|column| (column.json_name.to_owned(), (column.get_value)(&group[0])));
            let mut source = Map::from_iter(fields);
            if !self.is_extent {
                let format_span = |row: &Row<'_>| {
                    json!([row.interval.start.to_string(), row.interval.end.to_string()])
                };
                source.insert("timespans".into(), group.iter().map(format_span).collect());
            }
            if self.has_update_time {
                let updated_at = group.iter().map(|row| row.updated_at).max();
                source.insert("updated".into(), updated_at.map(format_timestamp).into());
            }
            source
        });
        let mut document = json!({"created": format_timestamp(Timestamp::now()), "version": 1.0});
        document["datasources"] = sources.collect();
        document.to_string()
    }
}
