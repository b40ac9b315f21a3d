//! Runs a target of `clast-properties` under libFuzzer.

use std::path::Path;

use clast_properties::Target;

/// Adds the valid examples of `target` to its corpus directory.
pub fn write_examples(target: &Target) -> std::io::Result<()> {
    let directory = Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/corpus")).join(target.name);
    std::fs::create_dir_all(&directory)?;
    for (index, example) in (target.build_examples)().iter().enumerate() {
        std::fs::write(directory.join(format!("example-{index}")), example)?;
    }
    Ok(())
}

/// Defines libFuzzer's entry points for a [`Target`].
#[macro_export]
macro_rules! define_target {
    ($target:expr) => {
        libfuzzer_sys::fuzz_target!(
            init: $crate::write_examples(&$target).expect("cannot write the corpus"),
            |input: &[u8]| {
                ($target.check_input)(input);
            }
        );
    };
}
