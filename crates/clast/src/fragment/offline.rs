//! `clast fragment recode` and `clast fragment decode`.

use std::fs::File;
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use clap::Args;
use clast_codec::Hash;
use clast_protocol::fragment::{
    CombineError, Fragment, FragmentBasis, StripeDecoder, StripeDescriptor,
};
use serde::Serialize;

use super::describe_stripe;
use crate::files::refuse_descriptor;
use crate::output::{OutputArguments, Report};
use crate::private_file::write_private_file;

#[derive(Args)]
pub struct CombineArguments {
    /// Fragment files: of one chunk to recode, or of one stripe to decode
    #[arg(value_name = "FILE", required = true)]
    input_paths: Vec<PathBuf>,
    /// File to write
    #[arg(long = "output", short, value_name = "FILE", help_heading = "Output")]
    output_path: PathBuf,
    #[command(flatten)]
    report: OutputArguments,
}

#[derive(Args)]
pub struct DecodeArguments {
    /// Write one chunk as it is stored. The blocks of an interleaved chunk are not adjacent in the file
    #[arg(long)]
    raw: bool,
    #[command(flatten)]
    files: CombineArguments,
}

/// `rank`, `chunk_hash` and `chunk_length` are those of the first chunk.
#[derive(Serialize)]
struct CombineReport {
    input_count: usize,
    rank: usize,
    chunk_hash: Hash,
    chunk_length: u32,
    /// The stripe that was decoded, if it is interleaved.
    #[serde(skip_serializing_if = "Option::is_none")]
    stripe: Option<StripeDescriptor>,
    /// The row of a recoded fragment in hexadecimal.
    #[serde(skip_serializing_if = "Option::is_none")]
    coefficients: Option<String>,
}

impl DecodeArguments {
    pub fn decode_fragments(self) -> anyhow::Result<()> {
        let files = self.files;
        if self.raw {
            let basis = files.load_basis()?;
            files.write_output(&basis.decode_chunk()?)?;
            return files.print_report(&basis, None, None);
        }
        let mut decoder = StripeDecoder::new(load_fragment(&files.input_paths[0])?);
        files.load_remaining_fragments(|fragment| decoder.insert_fragment(fragment))?;
        files.write_output(&decoder.decode_stripe()?)?;
        let basis = decoder.first_basis();
        files.print_report(basis, basis.get_stripe(), None)
    }
}

impl CombineArguments {
    pub fn recode_fragment(self) -> anyhow::Result<()> {
        let basis = self.load_basis()?;
        let fragment = basis.recode_fragment(&mut rand::rng());
        self.write_output(&fragment.encode_file())?;
        self.print_report(
            &basis,
            None,
            Some(hex::encode(fragment.record().coefficients())),
        )
    }

    fn load_basis(&self) -> anyhow::Result<FragmentBasis> {
        let mut basis = FragmentBasis::new(load_fragment(&self.input_paths[0])?);
        self.load_remaining_fragments(|fragment| basis.insert_fragment(fragment))?;
        Ok(basis)
    }

    /// Passes every input but the first to `insert_fragment`.
    fn load_remaining_fragments(
        &self,
        mut insert_fragment: impl FnMut(Fragment) -> Result<(), CombineError>,
    ) -> anyhow::Result<()> {
        for path in &self.input_paths[1..] {
            insert_fragment(load_fragment(path)?)
                .with_context(|| format!("cannot use {}", path.display()))?;
        }
        Ok(())
    }

    fn write_output(&self, contents: &[u8]) -> anyhow::Result<()> {
        refuse_descriptor(&self.output_path)?;
        let name = self.output_path.display();
        let Ok(existing) = self.output_path.canonicalize() else {
            ensure!(
                !self.output_path.is_symlink(),
                "--output {name} is not a regular file"
            );
            return write_private_file(&self.output_path, contents);
        };
        let is_input = |path: &PathBuf| path.canonicalize().is_ok_and(|path| path == existing);
        ensure!(existing.is_file(), "--output {name} is not a regular file");
        ensure!(
            !self.input_paths.iter().any(is_input),
            "--output {name} is also an input"
        );
        write_private_file(&existing, contents)
    }

    fn print_report(
        &self,
        basis: &FragmentBasis,
        stripe: Option<StripeDescriptor>,
        coefficients: Option<String>,
    ) -> anyhow::Result<()> {
        let identity = basis.records()[0].identity();
        self.report.print_report(&CombineReport {
            input_count: self.input_paths.len(),
            rank: basis.records().len(),
            chunk_hash: identity.chunk_hash,
            chunk_length: identity.address.length,
            stripe,
            coefficients,
        })
    }
}

fn load_fragment(path: &Path) -> anyhow::Result<Fragment> {
    let read_file = || {
        let mut contents = Vec::new();
        // The parser refuses a file that this limit cuts short.
        File::open(path)?
            .take(Fragment::MAX_FILE_LENGTH)
            .read_to_end(&mut contents)?;
        anyhow::Ok(Fragment::parse_file(&contents.into())?)
    };
    read_file().with_context(|| format!("cannot read {}", path.display()))
}

impl Report for CombineReport {
    fn write_text(&self, output: &mut dyn Write) -> io::Result<()> {
        writeln!(
            output,
            "Inputs\t{} fragments of rank {}",
            self.input_count, self.rank
        )?;
        if let Some(stripe) = &self.stripe {
            return writeln!(output, "Decoded\t{}", describe_stripe(stripe));
        }
        writeln!(output, "Chunk hash\t{}", self.chunk_hash)?;
        match &self.coefficients {
            Some(coefficients) => writeln!(output, "New coefficients\t{coefficients}"),
            None => writeln!(
                output,
                "Decoded\t{} bytes, which match the chunk hash",
                self.chunk_length
            ),
        }
    }
}
