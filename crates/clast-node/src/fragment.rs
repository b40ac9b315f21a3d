//! Fragments outside a cluster: their file format, recoding and decoding. None of it needs a key.
//!
//! A fragment file is a record with the profile in front. docs/formats.md has the byte layout.

use bytes::Bytes;
use clast_codec::{DecodePlan, Hash, Matrix, Profile, ProfileError, RankTracker, hash_chunk_bytes};
use rand::Rng;

use crate::record::{Record, RecordError, compute_crc, recode_records};

const MAGIC: &[u8] = b"CLASTFRG";
const FORMAT_VERSION: u16 = 1;

/// Why bytes are not a fragment file.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum FragmentFileError {
    #[error("the file does not start with the header of a fragment file")]
    Header,
    #[error("fragment file format version {0} is not supported")]
    Version(u16),
    #[error("the file's header does not match its CRC")]
    Crc,
    #[error(transparent)]
    Profile(#[from] ProfileError),
    #[error(transparent)]
    Record(#[from] RecordError),
    #[error("{0} extra bytes follow the record")]
    TrailingBytes(usize),
    #[error("the coefficient vector is zero")]
    ZeroRow,
}

/// Why fragments cannot be combined.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum CombineError {
    #[error(
        "the fragment's chunk hash, address or profile differs from that of the first fragment"
    )]
    OtherChunk,
    #[error("the fragments have rank {rank}, but decoding needs rank {symbol_count}")]
    InsufficientRank { rank: usize, symbol_count: usize },
    #[error("the decoded bytes do not match the chunk hash {0}, so a fragment is forged")]
    HashMismatch(Hash),
}

/// A record that passed every check that needs no key, and its profile.
#[derive(Clone, Debug)]
pub struct Fragment(Record);

impl Fragment {
    /// No fragment file of any profile is longer.
    pub const MAX_FILE_LENGTH: u64 = 65 << 20;

    /// Checks `bytes`, which must be exactly one record.
    pub fn parse_record(profile: Profile, bytes: &Bytes) -> Result<Self, FragmentFileError> {
        let record = Record::parse(&profile, bytes)?;
        record.verify_crc()?;
        record.verify_padding()?;
        record.verify_symbol_hashes()?;
        if record.coefficients().iter().all(|&element| element == 0) {
            return Err(FragmentFileError::ZeroRow);
        }
        match bytes.len() - record.length() {
            0 => Ok(Self(record)),
            count => Err(FragmentFileError::TrailingBytes(count)),
        }
    }

    /// Parses the result of [`Self::encode_file`].
    pub fn parse_file(bytes: &Bytes) -> Result<Self, FragmentFileError> {
        let split_header = || {
            let (version, remainder) = bytes.strip_prefix(MAGIC)?.split_first_chunk()?;
            let (profile, remainder) = remainder.split_first_chunk()?;
            let (crc, record) = remainder.split_first_chunk()?;
            Some((u16::from_le_bytes(*version), profile, crc, record))
        };
        let (version, profile, crc, record) = split_header().ok_or(FragmentFileError::Header)?;
        if version != FORMAT_VERSION {
            return Err(FragmentFileError::Version(version));
        }
        if *crc != compute_crc(&[profile]) {
            return Err(FragmentFileError::Crc);
        }
        Self::parse_record(Profile::from_bytes(profile)?, &bytes.slice_ref(record))
    }

    /// Returns the contents of the fragment file.
    pub fn encode_file(&self) -> Vec<u8> {
        let (version, profile) = (FORMAT_VERSION.to_le_bytes(), self.0.profile().to_bytes());
        let crc = compute_crc(&[&profile]);
        [MAGIC, &version, &profile, &crc, self.0.as_bytes()].concat()
    }

    /// The fragment as a slot file stores it.
    pub fn record(&self) -> &Record {
        &self.0
    }
}

/// Linearly independent fragments of one chunk, at least one.
#[derive(Debug)]
pub struct FragmentBasis {
    records: Vec<Record>,
    span: RankTracker,
}

impl FragmentBasis {
    /// Starts a basis of the chunk of `first`.
    pub fn new(Fragment(first): Fragment) -> Self {
        let mut span = RankTracker::new(first.profile().symbol_count());
        span.insert(first.coefficients());
        let records = vec![first];
        Self { records, span }
    }

    /// Adds `record` to the span, and keeps it only if the rank grows.
    pub fn insert_fragment(&mut self, Fragment(record): Fragment) -> Result<(), CombineError> {
        let first = &self.records[0];
        if (record.identity(), record.profile()) != (first.identity(), first.profile()) {
            return Err(CombineError::OtherChunk);
        }
        if self.span.insert(record.coefficients()) {
            self.records.push(record);
        }
        Ok(())
    }

    /// The fragments' records. Their count is the rank.
    pub fn records(&self) -> &[Record] {
        &self.records
    }

    /// Draws a combination in which every weight is nonzero. Its tag is valid if theirs are.
    pub fn recode_fragment(&self, rng: &mut impl Rng) -> Fragment {
        let inputs = Vec::from_iter(&self.records);
        let weights = Vec::from_iter(inputs.iter().map(|_| rng.random_range(1..=u8::MAX)));
        let mut output = vec![0; inputs[0].length()];
        recode_records(&weights, &inputs, &mut [&mut output]);
        Fragment::parse_record(inputs[0].profile(), &output.into())
            .expect("a nonzero combination of independent fragments is a fragment")
    }

    /// Returns the chunk's bytes, verified against the chunk hash in the fragments.
    pub fn decode_chunk(&self) -> Result<Vec<u8>, CombineError> {
        let (profile, identity) = (self.records[0].profile(), self.records[0].identity());
        let (rank, symbol_count) = (self.records.len(), profile.symbol_count());
        let matrix = Matrix::from_rows(symbol_count, self.records.iter().map(Record::coefficients));
        let [rows, symbols] = [rank, symbol_count].map(|count| Vec::from_iter(0..count));
        let plan = DecodePlan::new(&matrix, &rows, &symbols)
            .map_err(|_| CombineError::InsufficientRank { rank, symbol_count })?;
        let inputs = plan
            .input_slots()
            .iter()
            .map(|&row| self.records[row].payload());
        let mut chunk = plan.decode(&Vec::from_iter(inputs)).concat();
        chunk.truncate(identity.address.length as usize);
        if hash_chunk_bytes(profile, &chunk) != identity.chunk_hash {
            return Err(CombineError::HashMismatch(identity.chunk_hash));
        }
        Ok(chunk)
    }
}
