use clast_codec::BufferPool;

#[test]
fn buffers_have_the_requested_length_and_page_alignment() {
    let pool = BufferPool::new(1 << 20);
    for length in [0, 1, 4095, 4096, 4097, 131_072, 131_073, 3_000_000] {
        let mut buffer = pool.acquire(length);
        assert_eq!((buffer.len(), buffer.as_ptr().addr() % 4096), (length, 0));
        buffer.truncate(100);
        assert_eq!(buffer.into_bytes().len(), length.min(100));
    }
}

#[test]
fn buffer_is_recycled_unzeroed_after_its_last_slice_is_dropped() {
    let pool = BufferPool::new(1 << 20);
    let mut buffer = pool.acquire(10_000);
    buffer.fill(7);
    let slice = buffer.into_bytes().slice(10..20);
    assert_eq!(pool.idle_bytes(), 0);
    drop(slice);
    assert_eq!(*pool.acquire(9_000), [7; 9_000]);
}

#[test]
fn full_pool_evicts_other_sizes_and_stays_within_its_limit() {
    const LIMIT: usize = 1 << 20;
    let pool = BufferPool::new(LIMIT);
    drop(Vec::from_iter((0..500).map(|_| pool.acquire(4096))));
    assert_eq!(pool.idle_bytes(), LIMIT);
    pool.acquire(200_000).fill(9);
    drop(pool.acquire(2 * LIMIT));
    assert!(pool.idle_bytes() <= LIMIT);
    assert_eq!(pool.acquire(200_000)[0], 9);
    pool.clear();
    assert_eq!(pool.idle_bytes(), 0);
}
