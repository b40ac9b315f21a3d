use std::path::Path;

use clast_rpc::encoding::encode;
use tempfile::TempDir;

use super::*;
use crate::storage::{Export, Transaction};
use crate::types::{BootstrapId, ReplicaId, RowRange, Vote};

const ROW_COUNT: u32 = 100;
const ALL_ROWS: RowRange = RowRange {
    start_key: Bytes::new(),
    size: u64::MAX,
};

fn write_rows(store: &Store, byte: u8) {
    let mut transaction = Transaction::new(store.get_view());
    for index in 0..ROW_COUNT {
        transaction.put(&index.to_be_bytes(), &[byte; 100_000]);
    }
    transaction.delete(&u32::from(byte).to_be_bytes());
    store.commit_transaction(transaction).unwrap();
}

fn create_export(store: &Store) -> Export {
    let (state, vote) = (
        store.flush_state().unwrap(),
        Vote::new(1, ReplicaId::RESERVED),
    );
    Export::create(store, state, BootstrapId::from_origin(1), vote).unwrap()
}

fn open_store(directory: &Path) -> Arc<Store> {
    Arc::new(Store::open(directory).unwrap())
}

#[test]
fn copy_has_the_exported_rows_after_compactions_and_restarts() {
    let (source_directory, target_directory) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    let source = open_store(source_directory.path());
    write_rows(&source, 1);
    source.flush_state().unwrap();
    write_rows(&source, 2);
    let expected_digest = source.get_view().compute_digest(&ALL_ROWS).unwrap();
    let description = create_export(&source).description;
    write_rows(&source, 3);
    source.flush_state().unwrap();
    source.get_view().keyspace.major_compact().unwrap();
    drop(source);

    let mut segment_count = 0;
    loop {
        let source = open_store(source_directory.path());
        let target = open_store(target_directory.path());
        let mut import = Import::open(&target).unwrap().unwrap_or_else(|| {
            Import::create(&target, Member::default(), description.clone()).unwrap()
        });
        assert_eq!(target.get_view().scan_prefix(b"").count(), 0);
        let Some(start_key) = import.progress.next_key.clone() else {
            let SnapshotData::Staged(state) = import.build_snapshot(target.clone()) else {
                panic!("the snapshot is a view");
            };
            state.install().unwrap();
            import.delete(&target).unwrap();
            break;
        };
        let export = Export::open(&source).unwrap().unwrap();
        let chunk = export.read_chunk(&start_key).unwrap();
        import.add_segment(&target, [chunk].into_iter()).unwrap();
        segment_count += 1;
        assert!(segment_count <= 3, "the copy has started over");
    }
    assert_eq!(segment_count, 3);
    let view = open_store(target_directory.path()).get_view();
    assert_eq!(view.compute_digest(&ALL_ROWS).unwrap(), expected_digest);
}

#[test]
fn segment_with_an_altered_or_missing_row_is_refused() {
    let directory = TempDir::new().unwrap();
    let store = open_store(directory.path());
    write_rows(&store, 1);
    let export = create_export(&store);
    for removes_row in [false, true] {
        let mut chunk = export.read_chunk(b"").unwrap();
        let mut rows = chunk.decompress_rows().unwrap();
        if removes_row {
            rows.remove(5);
        } else {
            rows[5].1 = vec![0; rows[5].1.len()].into();
        }
        chunk.compressed_rows = lz4_flex::compress_prepend_size(&encode(&rows)).into();
        let description = export.description.clone();
        let mut import = Import::create(&store, Member::default(), description).unwrap();
        let error = import.add_segment(&store, [chunk].into_iter()).unwrap_err();
        assert!(error.to_string().contains("differ from those"), "{error}");
        assert!(Import::open(&store).unwrap().is_none());
    }
}
