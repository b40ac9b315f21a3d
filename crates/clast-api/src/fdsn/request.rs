//! Parses the parameters of a GET request, or the body of a POST request.

use std::collections::BTreeMap;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use clast_mseed::{Interval, Time};
use clast_waveform::{AS_OF_SYNTAX, QueryPermit, Search, Selector, parse_as_of};
use http::{Method, StatusCode, Uri};
use http_body_util::BodyExt;
use s3s::{Body, HttpRequest};

use super::error::FdsnError;
use crate::query::parse_parameters;

const MAX_BODY_LENGTH: usize = 4 << 20;
/// The base reservation of a query covers this much of its body.
const UNRESERVED_BODY_LENGTH: usize = 16 << 10;
const BODY_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_LINE_COUNT: usize = 50_000;
const MAX_PATTERN_LENGTH: usize = 64;
const MAX_LIST_LENGTH: usize = 1000;
const MAX_PATTERN_COUNT: usize = 8 * MAX_LINE_COUNT;

/// Returns the body of a POST request, or `None` for a GET request. Charges it to `permit`.
pub(super) async fn receive_body(
    request: HttpRequest,
    permit: Option<&QueryPermit>,
) -> Result<Option<Bytes>, FdsnError> {
    match *request.method() {
        Method::GET | Method::HEAD => return Ok(None),
        Method::POST => {}
        _ => {
            return Err(FdsnError::new(
                StatusCode::METHOD_NOT_ALLOWED,
                "use GET or POST",
            ));
        }
    }
    let body = collect_body(request.into_body(), permit);
    match tokio::time::timeout(BODY_TIMEOUT, body).await {
        Ok(result) => result.map(Some),
        Err(_) => Err(FdsnError::new(
            StatusCode::REQUEST_TIMEOUT,
            format!("the request body did not arrive within {BODY_TIMEOUT:?}"),
        )),
    }
}

async fn collect_body(body: Body, permit: Option<&QueryPermit>) -> Result<Bytes, FdsnError> {
    let (mut buffer, mut reserved_length) = (Vec::new(), UNRESERVED_BODY_LENGTH);
    let append_bytes = |data: &[u8]| {
        let capacity = (buffer.len() + data.len()).next_power_of_two();
        if let Some(permit) = permit
            && capacity > reserved_length
        {
            permit.reserve_request(capacity - reserved_length)?;
            reserved_length = capacity;
        }
        buffer.reserve_exact(capacity - buffer.len());
        buffer.extend_from_slice(data);
        Ok(())
    };
    read_body(body, append_bytes).await?;
    Ok(buffer.into())
}

/// Passes up to [`MAX_BODY_LENGTH`] bytes of `body` to `consume`.
pub(super) async fn read_body(
    mut body: Body,
    mut consume: impl FnMut(&[u8]) -> Result<(), FdsnError>,
) -> Result<(), FdsnError> {
    let mut length = 0;
    while let Some(frame) = body.frame().await {
        let frame = frame.map_err(|error| {
            FdsnError::from_invalid(format!("cannot read the request body: {error}"))
        })?;
        let data = frame.into_data().unwrap_or_default();
        length += data.len();
        if length > MAX_BODY_LENGTH {
            return Err(FdsnError::from_too_large(format!(
                "the request body exceeds {MAX_BODY_LENGTH} bytes"
            )));
        }
        consume(&data)?;
    }
    Ok(())
}

/// A request's input. A service takes the parameters that it knows, then calls [`Self::finish`].
#[derive(Clone, Default)]
pub(super) struct Query {
    parameters: BTreeMap<String, String>,
    /// The selection lines of a POST request, with their line numbers.
    lines: Vec<(usize, String)>,
}

impl Query {
    pub(super) fn parse(uri: &Uri, body: Option<Bytes>) -> Result<Self, FdsnError> {
        let mut query = Self::default();
        for (name, value) in parse_parameters(uri) {
            query.add_parameter(&name, &value)?;
        }
        if let Some(body) = body {
            let text = str::from_utf8(&body);
            query.add_body(
                text.map_err(|_| FdsnError::from_invalid("the request body is not UTF-8 text"))?,
            )?;
        }
        Ok(query)
    }

    fn add_parameter(&mut self, name: &str, value: &str) -> Result<(), FdsnError> {
        let name = name.trim().to_ascii_lowercase();
        let name = match name.as_str() {
            "start" => "starttime",
            "end" => "endtime",
            "net" => "network",
            "sta" => "station",
            "loc" => "location",
            "cha" => "channel",
            name => name,
        };
        match self
            .parameters
            .insert(name.to_owned(), value.trim().to_owned())
        {
            Some(_) => Err(FdsnError::from_invalid(format!(
                "parameter {name:?} is given twice"
            ))),
            None => Ok(()),
        }
    }

    fn add_body(&mut self, text: &str) -> Result<(), FdsnError> {
        let lines = text
            .trim_start_matches('\u{feff}')
            .lines()
            .flat_map(|line| line.split('\r'));
        for (line_number, line) in (1..).zip(lines.map(str::trim)) {
            match line.split_once('=') {
                _ if line.is_empty() || line.starts_with('#') => {}
                Some((name, value)) => self.add_parameter(name, value)?,
                None => self.lines.push((line_number, line.to_owned())),
            }
            if self.lines.len() + self.parameters.len() > MAX_LINE_COUNT {
                return Err(FdsnError::from_too_large(format!(
                    "the request has more than {MAX_LINE_COUNT} lines"
                )));
            }
        }
        if self.lines.is_empty() {
            return Err(FdsnError::from_invalid(
                "the request body has no line NET STA LOC CHA START END",
            ));
        }
        if 4 * self.lines.len() + text.matches(',').count() > MAX_PATTERN_COUNT {
            return Err(FdsnError::from_too_large(format!(
                "the request has more than {MAX_PATTERN_COUNT} codes"
            )));
        }
        Ok(())
    }

    /// Takes parameter `name`, which `parse` accepts if it is what `expectation` describes.
    fn take_with<T>(
        &mut self,
        name: &str,
        expectation: &str,
        parse: impl FnOnce(&str) -> Option<T>,
    ) -> Result<Option<T>, FdsnError> {
        let Some(text) = self.parameters.remove(name) else {
            return Ok(None);
        };
        let value = parse(&text.to_ascii_lowercase()).map(Some);
        value.ok_or_else(|| {
            FdsnError::from_invalid(format!("invalid {name} {text:?}: expected {expectation}"))
        })
    }

    pub(super) fn take_number<T: FromStr + Default + PartialOrd>(
        &mut self,
        name: &str,
    ) -> Result<Option<T>, FdsnError> {
        self.take_with(name, "a number that is not negative", |text| {
            text.parse().ok().filter(|value| *value >= T::default())
        })
    }

    pub(super) fn take_boolean(&mut self, name: &str) -> Result<Option<bool>, FdsnError> {
        self.take_with(name, "true or false", |text| text.parse().ok())
    }

    /// Takes one of `choices`, of which the first is the default.
    pub(super) fn take_choice<T: Copy>(
        &mut self,
        name: &str,
        choices: &[(&str, T)],
    ) -> Result<T, FdsnError> {
        let expectation = Vec::from_iter(choices.iter().map(|choice| choice.0)).join(" or ");
        let choice = self.take_with(name, &expectation, |text| {
            choices.iter().find(|choice| choice.0 == text)
        })?;
        Ok(choice.unwrap_or(&choices[0]).1)
    }

    /// Takes a comma-separated list, and returns whether it has each of `choices`.
    pub(super) fn take_flags<const N: usize>(
        &mut self,
        name: &str,
        choices: [&str; N],
    ) -> Result<[bool; N], FdsnError> {
        let flags = self.take_with(name, &format!("any of {}", choices.join(",")), |text| {
            let items = text.split(',').map(str::trim);
            (items.clone().all(|item| choices.contains(&item)))
                .then(|| choices.map(|choice| items.clone().any(|item| item == choice)))
        })?;
        Ok(flags.unwrap_or([false; N]))
    }

    /// Takes the channels, times and quality.
    pub(super) fn take_search(
        &mut self,
        permit: Arc<QueryPermit>,
        requires_times: bool,
    ) -> Result<Search, FdsnError> {
        let [codes @ .., best, any] = self.take_flags("quality", ["r", "d", "q", "m", "b", "*"])?;
        let accepts_all = best || any || !codes.contains(&true);
        let quality_codes = "RDQM"
            .chars()
            .zip(codes)
            .filter(|&(_, is_listed)| is_listed || accepts_all);
        let selectors = self
            .take_selectors(requires_times)
            .map_err(FdsnError::from_invalid)?;
        let as_of = self.take_with("asof", AS_OF_SYNTAX, parse_as_of)?;
        let search = Search::new(
            permit,
            selectors,
            quality_codes.map(|(code, _)| code).collect(),
        )?;
        Ok(Search { as_of, ..search })
    }

    fn take_selectors(&mut self, requires_times: bool) -> Result<Vec<Selector>, String> {
        let times = ["starttime", "endtime"].map(|name| self.parameters.remove(name));
        let parse_default_window = || match &times {
            [None, _] | [_, None] if requires_times => {
                Err("starttime and endtime are required".to_owned())
            }
            [start, end] => parse_window(
                start.as_deref().unwrap_or("*"),
                end.as_deref().unwrap_or("*"),
            ),
        };
        if self.lines.is_empty() {
            let codes = ["network", "station", "location", "channel"]
                .map(|name| self.parameters.remove(name));
            let codes = codes.each_ref().map(|code| code.as_deref().unwrap_or("*"));
            return Ok(vec![parse_selector(codes, parse_default_window()?)?]);
        }
        let parse_line = |line: &str| match Vec::from_iter(line.split_whitespace().take(7))
            .split_first_chunk()
        {
            Some((&codes, [start, end])) => parse_selector(codes, parse_window(start, end)?),
            // Four fields that end with a time lack codes, and would silently match nothing.
            Some((&codes, [])) if Time::from_str(codes[3]).is_err() => {
                parse_selector(codes, parse_default_window()?)
            }
            _ => Err("expected NET STA LOC CHA START END, with -- for a blank code".to_owned()),
        };
        let lines = std::mem::take(&mut self.lines).into_iter();
        lines
            .map(|(number, line)| {
                parse_line(&line).map_err(|error| format!("line {number}: {error}"))
            })
            .collect()
    }

    /// Fails if a parameter was not taken.
    pub(super) fn finish(self) -> Result<(), FdsnError> {
        match self.parameters.keys().next() {
            Some(name) => Err(FdsnError::from_invalid(format!(
                "parameter {name:?} is not supported in this request"
            ))),
            None => Ok(()),
        }
    }
}

fn parse_window(start: &str, end: &str) -> Result<Interval, String> {
    let parse_time = |text: &str, unbounded| match text {
        "*" => Ok(unbounded),
        _ => Time::from_str(text).map_err(|error| error.to_string()),
    };
    let start = parse_time(start, Interval::ALL.start)?;
    let end = parse_time(end, Interval::ALL.end)?;
    if start > end {
        return Err(format!(
            "the start time {start} is after the end time {end}"
        ));
    }
    Ok(Interval { start, end })
}

/// Returns whether `character` belongs to the quoting or list syntax of another program, or is a
/// typographic dash or quotation mark. A code with one would silently match nothing.
pub(super) fn is_foreign_syntax(character: char) -> bool {
    matches!(
        character,
        '"' | '\'' | ';' | '|' | '[' | ']' | '{' | '}' | '\u{2010}'..='\u{201f}'
    )
}

fn parse_selector(codes: [&str; 4], window: Interval) -> Result<Selector, String> {
    if let Some(list) = codes.iter().find(|list| list.contains(is_foreign_syntax)) {
        return Err(format!(
            "invalid code {list:?}: expected unquoted codes separated by commas, with * and ? as \
             wildcards and -- for a blank code"
        ));
    }
    let parse_pattern = |text: &str| match text.trim() {
        "--" => String::new(),
        pattern => pattern.to_ascii_uppercase(),
    };
    let mut patterns = codes.map(|list| Vec::from_iter(list.split(',').map(parse_pattern)));
    if patterns.iter().any(|list| list.len() > MAX_LIST_LENGTH) {
        return Err(format!(
            "a list has more than {MAX_LIST_LENGTH} codes; use one POST line for each"
        ));
    }
    let is_valid = |pattern: &str| {
        pattern.len() <= MAX_PATTERN_LENGTH
            && !pattern
                .contains(|character: char| character.is_control() || character.is_whitespace())
    };
    if let Some(pattern) = patterns.iter().flatten().find(|pattern| !is_valid(pattern)) {
        return Err(format!(
            "invalid code {pattern:?}: expected up to {MAX_PATTERN_LENGTH} bytes without spaces or control characters"
        ));
    }
    // Some recorders write the `--` that stands for a blank code into their records.
    for list in patterns
        .iter_mut()
        .filter(|list| list.iter().any(String::is_empty))
    {
        list.push("--".to_owned());
    }
    // In a record, the blank location is two spaces.
    let locations = &mut patterns[2];
    if locations.iter().any(|pattern| pattern == "??") {
        locations.push(String::new());
    }
    Ok(Selector { patterns, window })
}
