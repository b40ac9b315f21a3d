//! Lists of names in messages.

pub(crate) const MAX_LISTED_NAME_COUNT: usize = 5;

/// Lists the first few of `names`, or returns `None` if there are none.
pub fn format_names<'a>(names: impl IntoIterator<Item = &'a String>) -> Option<String> {
    let names = Vec::from_iter(names.into_iter().map(String::as_str));
    let (listed, omitted) = names.split_at(names.len().min(MAX_LISTED_NAME_COUNT));
    match omitted.len() {
        0 => (!listed.is_empty()).then(|| listed.join(", ")),
        count => Some(format!("{} and {count} more", listed.join(", "))),
    }
}
