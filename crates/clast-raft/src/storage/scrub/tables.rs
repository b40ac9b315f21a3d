//! Verifies a keyspace: `current` has the checksum of the version file, and that of each table.

use std::path::{Path, PathBuf};

use bytes::{Buf, TryGetError};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_128};

use super::{describe_corruption, ignore_missing_file, visit_buffers};
use crate::StoreError;
use crate::storage::uncached::{Throttle, UncachedReader, read_uncached};

pub(super) const KEYSPACES_DIRECTORY: &str = "keyspaces";
pub(crate) const TABLES_DIRECTORY: &str = "tables";
pub(crate) const POINTER_FILE: &str = "current";

#[derive(PartialEq)]
pub(super) struct Table {
    id: u64,
    checksum: u128,
}

impl Table {
    fn get_relative_path(&self) -> PathBuf {
        Path::new(TABLES_DIRECTORY).join(self.id.to_string())
    }
}

/// The tables of a keyspace at one time.
pub(crate) struct TableVersion {
    /// The contents of [`POINTER_FILE`].
    pub pointer: Vec<u8>,
    file_name: String,
    tables: Vec<Table>,
}

impl TableVersion {
    /// Lists the version file and the tables, relative to the keyspace.
    pub(crate) fn list_files(&self) -> impl Iterator<Item = PathBuf> {
        let tables = self.tables.iter().map(Table::get_relative_path);
        tables.chain([PathBuf::from(&self.file_name)])
    }
}

pub(super) fn verify_tables(keyspace: &Path, throttle: Throttle) -> Result<(), StoreError> {
    for table in list_tables(keyspace)? {
        let path = keyspace.join(table.get_relative_path());
        let mut hasher = Xxh3Default::new();
        let result = UncachedReader::open(&path, throttle)
            .and_then(|file| visit_buffers(file, |buffer| hasher.update(buffer)));
        match result.map_err(StoreError::for_path(&path)) {
            Ok(()) if hasher.digest128() == table.checksum => {}
            Ok(()) => return Err(describe_corruption(&path, "fails its checksum")),
            // A compaction has replaced the table.
            Err(error) if error.is_missing_file() && !list_tables(keyspace)?.contains(&table) => {}
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

pub(super) fn list_tables(keyspace: &Path) -> Result<Vec<Table>, StoreError> {
    Ok(read_version(keyspace)?.map_or_else(Vec::new, |version| version.tables))
}

/// Verifies and parses the current version file. A keyspace that is being created or deleted has none.
pub(crate) fn read_version(keyspace: &Path) -> Result<Option<TableVersion>, StoreError> {
    let pointer_path = keyspace.join(POINTER_FILE);
    let read_pointer = || ignore_missing_file(read_uncached(&pointer_path));
    while keyspace.is_dir()
        && let Some(pointer) = read_pointer()?
    {
        let mut fields = &pointer[..];
        let (Ok(id), Ok(checksum)) = (fields.try_get_u64_le(), fields.try_get_u128_le()) else {
            return Err(describe_corruption(&pointer_path, "is truncated"));
        };
        let file_name = format!("v{id}");
        let path = keyspace.join(&file_name);
        let version = match read_uncached(&path) {
            // A flush or compaction has replaced the version.
            Err(error) if error.is_missing_file() && read_pointer()?.as_ref() != Some(&pointer) => {
                continue;
            }
            result => result?,
        };
        if xxh3_128(&version) != checksum {
            return Err(describe_corruption(&path, "fails its checksum"));
        }
        let tables = find_table_section(&version)
            .and_then(|section| parse_tables(section).ok())
            .ok_or_else(|| describe_corruption(&path, "has no list of tables"))?;
        return Ok(Some(TableVersion {
            pointer,
            file_name,
            tables,
        }));
    }
    Ok(None)
}

fn find_table_section(version: &[u8]) -> Option<&[u8]> {
    let archive = sfa::Reader::from_reader(&mut std::io::Cursor::new(version)).ok()?;
    version.get(archive.toc().section(b"tables")?.pos() as usize..)
}

fn parse_tables(mut section: &[u8]) -> Result<Vec<Table>, TryGetError> {
    let mut tables = Vec::new();
    for _level in 0..section.try_get_u8()? {
        for _run in 0..section.try_get_u8()? {
            for _table in 0..section.try_get_u32_le()? {
                let id = section.try_get_u64_le()?;
                let _checksum_type = section.try_get_u8()?;
                let checksum = section.try_get_u128_le()?;
                let _sequence_number = section.try_get_u64_le()?;
                tables.push(Table { id, checksum });
            }
        }
    }
    Ok(tables)
}
