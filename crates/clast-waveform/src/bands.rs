//! Restricts channel patterns to the band codes that allow a sample rate below 0.1 Hz.
//!
//! A catalog shard cannot filter rows by sample rate, but it skips those of other channel codes.

/// The FDSN band codes of rates below 1 Hz, and those that imply no rate.
const SLOW_BAND_CODES: &str = "AIOPQRTUVWXY";

/// Returns whether the channel code or pattern `code` starts with one of [`SLOW_BAND_CODES`].
pub(crate) fn has_slow_band(code: &str) -> bool {
    code.starts_with(|band| SLOW_BAND_CODES.contains(band))
}

/// Returns patterns for the channel codes that match `pattern` and have one of [`SLOW_BAND_CODES`].
pub(crate) fn restrict_to_slow_bands(pattern: &str) -> Vec<String> {
    let prepend_codes = |suffix: &str| {
        Vec::from_iter((SLOW_BAND_CODES.chars()).map(|code| format!("{code}{suffix}")))
    };
    if pattern.starts_with('*') {
        let suffix = pattern.trim_start_matches('*');
        let mut patterns = prepend_codes(&format!("*{suffix}"));
        // The wildcard can also match no character.
        patterns.extend(restrict_to_slow_bands(suffix));
        patterns
    } else if let Some(suffix) = pattern.strip_prefix('?') {
        prepend_codes(suffix)
    } else if has_slow_band(pattern) {
        vec![pattern.to_owned()]
    } else {
        Vec::new()
    }
}
