//! Fragments outside a cluster: their file format, recoding and decoding. None of it needs a key.
//!
//! A fragment file is a record with the profile in front. docs/formats.md has the byte layout.

mod stripe;

use bytes::Bytes;
use clast_codec::{DecodePlan, Hash, Matrix, Profile, ProfileError, RankTracker, hash_chunk_bytes};
use clast_planner::stripe::StripeLayout;
use rand::Rng;

pub use self::stripe::{StripeDecoder, StripeDescriptor, StripePosition};
use crate::record::{Record, RecordError, compute_crc, recode_records};

const MAGIC: &[u8] = b"CLASTFRG";
/// The chunk is a plain stripe.
const PLAIN_VERSION: u16 = 1;
/// A [`StripePosition`] follows the profile.
const INTERLEAVED_VERSION: u16 = 2;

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
    #[error("the stripe geometry or the chunk index does not fit the record")]
    Position,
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
    #[error("the fragment's stripe or profile differs from that of the first fragment")]
    OtherStripe,
    #[error(
        "the fragments cover {chunk_count} of the {depth} chunks that their stripe interleaves; \
         export all of them with --stripe, or decode one as it is stored with --raw"
    )]
    IncompleteStripe { chunk_count: usize, depth: usize },
    #[error("the chunk hashes do not match the stripe hash {0}, so a fragment is forged")]
    StripeHashMismatch(Hash),
    #[error("chunk {0} of the stripe: {1}")]
    InChunk(u8, Box<CombineError>),
}

/// A record that passed every check that needs no key, and its profile.
#[derive(Clone, Debug)]
pub struct Fragment {
    record: Record,
    /// `None` if the chunk is a plain stripe.
    position: Option<StripePosition>,
}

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
            0 => Ok(Self {
                record,
                position: None,
            }),
            count => Err(FragmentFileError::TrailingBytes(count)),
        }
    }

    /// Declares that the fragment's chunk is at `position` of an interleaved stripe.
    pub fn with_position(mut self, position: StripePosition) -> Result<Self, FragmentFileError> {
        let (geometry, address) = (position.stripe.geometry, self.record.identity().address);
        let layout = StripeLayout::try_new(self.record.profile(), geometry);
        if !layout.is_ok_and(|layout| layout.chunk_length() == address.length as usize)
            || usize::from(position.chunk_index) >= geometry.depth()
        {
            return Err(FragmentFileError::Position);
        }
        self.position = Some(position);
        Ok(self)
    }

    /// Parses the result of [`Self::encode_file`].
    pub fn parse_file(bytes: &Bytes) -> Result<Self, FragmentFileError> {
        let split_header = || {
            let (version, fields) = bytes.strip_prefix(MAGIC)?.split_first_chunk()?;
            let (version, mut position) = (u16::from_le_bytes(*version), None);
            let (profile, mut remainder) = fields.split_first_chunk()?;
            if version == INTERLEAVED_VERSION {
                let (parsed, suffix) = StripePosition::parse_prefix(remainder)?;
                (position, remainder) = (Some(parsed), suffix);
            }
            let (crc, record) = remainder.split_first_chunk()?;
            let has_valid_crc = *crc == compute_crc(&[&fields[..fields.len() - remainder.len()]]);
            Some((version, profile, position, has_valid_crc, record))
        };
        let (version, profile, position, has_valid_crc, record) =
            split_header().ok_or(FragmentFileError::Header)?;
        if ![PLAIN_VERSION, INTERLEAVED_VERSION].contains(&version) {
            return Err(FragmentFileError::Version(version));
        }
        if !has_valid_crc {
            return Err(FragmentFileError::Crc);
        }
        let fragment = Self::parse_record(Profile::from_bytes(profile)?, &bytes.slice_ref(record))?;
        match position {
            Some(position) => fragment.with_position(position),
            None => Ok(fragment),
        }
    }

    /// Returns the contents of the fragment file.
    pub fn encode_file(&self) -> Vec<u8> {
        let (version, position) = match self.position {
            Some(position) => (INTERLEAVED_VERSION, position.to_bytes()),
            None => (PLAIN_VERSION, Vec::new()),
        };
        let fields = [&self.record.profile().to_bytes()[..], &position].concat();
        let (version, crc) = (version.to_le_bytes(), compute_crc(&[&fields]));
        [MAGIC, &version, &fields, &crc, self.record.as_bytes()].concat()
    }

    /// Returns the stripe of the fragment's chunk, unless that is plain.
    pub fn get_stripe(&self) -> Option<StripeDescriptor> {
        self.position.map(|position| position.stripe)
    }

    /// The fragment as a slot file stores it.
    pub fn record(&self) -> &Record {
        &self.record
    }
}

/// Linearly independent fragments of one chunk, at least one.
#[derive(Debug)]
pub struct FragmentBasis {
    records: Vec<Record>,
    span: RankTracker,
    position: Option<StripePosition>,
}

impl FragmentBasis {
    /// Starts a basis of the chunk of `first`.
    pub fn new(first: Fragment) -> Self {
        let Fragment { record, position } = first;
        let mut span = RankTracker::new(record.profile().symbol_count());
        span.insert(record.coefficients());
        Self {
            records: vec![record],
            span,
            position,
        }
    }

    /// Adds `fragment` to the span, and keeps it only if the rank grows.
    pub fn insert_fragment(&mut self, fragment: Fragment) -> Result<(), CombineError> {
        let (Fragment { record, position }, first) = (fragment, &self.records[0]);
        if (record.identity(), record.profile(), position)
            != (first.identity(), first.profile(), self.position)
        {
            return Err(CombineError::OtherChunk);
        }
        if self.span.insert(record.coefficients()) {
            self.records.push(record);
        }
        Ok(())
    }

    /// Returns the stripe of the chunk, unless that is plain.
    pub fn get_stripe(&self) -> Option<StripeDescriptor> {
        self.position.map(|position| position.stripe)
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
        let fragment = Fragment::parse_record(inputs[0].profile(), &output.into())
            .expect("a nonzero combination of independent fragments is a fragment");
        Fragment {
            position: self.position,
            ..fragment
        }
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
