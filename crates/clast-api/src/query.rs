//! Query string access.

use std::borrow::Cow;

use http::Uri;

/// Returns the decoded query parameters of `uri`.
pub(crate) fn parse_parameters(uri: &Uri) -> form_urlencoded::Parse<'_> {
    form_urlencoded::parse(uri.query().unwrap_or_default().as_bytes())
}

/// Returns the decoded value of the first query parameter called `name`.
pub(crate) fn find_parameter<'a>(uri: &'a Uri, name: &str) -> Option<Cow<'a, str>> {
    parse_parameters(uri).find_map(|(key, value)| (key == name).then_some(value))
}
