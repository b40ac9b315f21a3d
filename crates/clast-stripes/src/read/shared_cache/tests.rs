//! Caches that call each other over loopback sockets.

use std::cell::Cell;

use bytes::Bytes;
use clast_authority::Authority;
use clast_codec::{Hash, hash_chunk, hash_symbol};
use clast_metadata::ChunkRef;
use clast_planner::ChunkAddress;
use clast_rpc::{Role, bind_listener, serve};

use super::*;
use crate::read::window::{Symbol, iter_indices};

const PROFILE: Profile = Profile::SMALL;
const CHUNK_COUNT: usize = 3;
const SYMBOL_LENGTH: usize = 1024;
const CHUNK_LENGTH: usize = PROFILE.symbol_count() * SYMBOL_LENGTH;

/// Returns a read of all symbols of a stripe, and those symbols.
fn create_stripe() -> (Vec<ChunkRead>, SymbolMap) {
    let (mut reads, mut symbols) = (Vec::<ChunkRead>::new(), SymbolMap::new());
    for chunk_index in 0..CHUNK_COUNT {
        let fill_symbol = |index| {
            Bytes::from(vec![
                (CHUNK_COUNT * index + chunk_index) as u8;
                SYMBOL_LENGTH
            ])
        };
        let buffers = Vec::from_iter((0..PROFILE.symbol_count()).map(fill_symbol));
        let hashes = Arc::<[Hash]>::from_iter(buffers.iter().map(|bytes| hash_symbol(bytes)));
        let hash = hash_chunk(CHUNK_LENGTH, &hashes);
        for (index, bytes) in buffers.into_iter().enumerate() {
            let hashes = hashes.clone();
            symbols.insert((hash, index), Symbol { bytes, hashes });
        }
        let address = ChunkAddress {
            length: CHUNK_LENGTH as u32,
            ..Default::default()
        };
        reads.push(ChunkRead {
            chunk: ChunkRef { address, hash },
            symbols: (1 << PROFILE.symbol_count()) - 1,
            stripe_key: reads.first().map_or(hash, |first| first.chunk.hash),
        });
    }
    (reads, symbols)
}

/// Returns a gateway without memory, and one that owns all runs and answers with `create_router`.
fn start_caches(create_router: impl FnOnce(&Arc<SharedCache>) -> Router) -> [Arc<SharedCache>; 2] {
    let authority = Authority::generate(PROFILE.group_layout(), 1).unwrap();
    let bundles =
        ["reader", "owner"].map(|name| authority.issue(Role::Gateway, name, "site").unwrap());
    let [reader, owner] = [0, 1].map(|index| {
        let (gateway, memory) = (
            GatewayId(index),
            Arc::new(RunCache::new(u64::from(index) << 24)),
        );
        let (bundle, registry) = (&bundles[index as usize], &mut Registry::default());
        Arc::new(SharedCache::new(
            gateway,
            bundle,
            TransportConfig::default(),
            memory,
            registry,
        ))
    });
    let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
    for cache in [&reader, &owner] {
        cache.set_members(&[(
            owner.gateway,
            SiteId(0),
            "owner",
            listener.local_addr().unwrap(),
        )]);
    }
    let (router, transport) = (create_router(&owner), TransportConfig::default());
    tokio::spawn(serve(
        listener,
        bundles[1].clone(),
        transport,
        router,
        Default::default(),
    ));
    [reader, owner]
}

/// Reads the stripe through `cache`, checks it, and returns how many symbols came from the nodes.
async fn read_stripe(cache: &SharedCache) -> usize {
    let ((reads, expected), fetched_count) = (create_stripe(), Cell::new(0));
    let fetch = |reads: Vec<ChunkRead>| {
        let keys = (reads.iter())
            .flat_map(|read| iter_indices(read.symbols).map(|index| (read.chunk.hash, index)));
        let symbols = SymbolMap::from_iter(keys.map(|key| (key, expected[&key].clone())));
        fetched_count.set(fetched_count.get() + symbols.len());
        async { Ok::<_, ()>(symbols) }
    };
    assert_eq!(
        cache
            .get_or_fetch(reads, Duration::ZERO, fetch)
            .await
            .unwrap(),
        expected
    );
    fetched_count.get()
}

async fn read_until(cache: &SharedCache, is_done: impl Fn(usize) -> bool) {
    let repeat = async {
        while !is_done(read_stripe(cache).await) {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(Duration::from_mins(1), repeat)
        .await
        .unwrap();
}

/// Returns a router that lists the whole stripe, and has no handler of reads yet.
fn create_listing_router() -> Router {
    let mut router = Router::new();
    router.register(async |_, _: ReportMisses, _| {
        let runs = RunRead::split_reads(&create_stripe().0);
        let listing = runs.iter().map(|run| (run.key, run.get_chunk_set()));
        Ok((listing.collect(), Payload::empty()))
    });
    router
}

#[tokio::test]
async fn popular_runs_move_to_their_owner_which_supplies_them_unless_it_is_congested() {
    let link_delay = Arc::new(parking_lot::Mutex::new(Duration::ZERO));
    let owner_delay = link_delay.clone();
    let [reader, owner] = start_caches(|cache| cache.create_router(move || *owner_delay.lock()));
    assert_eq!(read_stripe(&reader).await, create_stripe().1.len());
    read_until(&reader, |fetched_count| fetched_count == 0).await;
    assert_eq!(owner.memory.list_runs().len(), PROFILE.symbol_count());
    assert_eq!(reader.metrics.invalid_runs.get(), 0);

    *link_delay.lock() = MAX_LINK_DELAY;
    let symbol_count = create_stripe().1.len();
    read_until(&reader, |fetched_count| fetched_count == symbol_count).await;
}

#[tokio::test]
async fn nodes_replace_an_owner_that_has_evicted_a_run_or_does_not_answer() {
    let mut router = create_listing_router();
    router.register(async |_, ReadRun(run), _| match run.symbol_index {
        0 => std::future::pending().await,
        _ => Ok(((), Payload::empty())),
    });
    let [reader, _] = start_caches(|_| router);
    let metrics = &reader.metrics;
    read_until(&reader, |_| {
        metrics.late_runs.get() > 0 && metrics.misses.get() > 0
    })
    .await;
}

#[tokio::test]
async fn wrong_symbols_of_an_owner_are_not_returned() {
    let mut router = create_listing_router();
    router.register(async |_, ReadRun(mut run), _| {
        run.symbol_index ^= 1;
        Ok(((), encode_symbols(run.select_symbols(&create_stripe().1))))
    });
    let [reader, _] = start_caches(|_| router);
    read_until(&reader, |_| reader.metrics.invalid_runs.get() > 0).await;
    assert_eq!(reader.metrics.hit_symbols.get(), 0);
}

#[test]
fn payload_is_refused_if_any_byte_or_its_description_is_wrong() {
    let (reads, symbols) = create_stripe();
    let run = RunRead::split_reads(&reads).remove(1);
    let expected = run.select_symbols(&symbols);
    let records = (expected.iter())
        .map(|symbol| [&crate::read::run::encode_header(symbol), &symbol.bytes[..]].concat());
    let payload = Vec::from_iter(records).concat();
    let decode = |run: &RunRead, bytes: &[u8]| {
        decode_symbols(PROFILE, run, Bytes::copy_from_slice(bytes).into())
    };
    assert_eq!(decode(&run, &payload), Ok(expected));
    for offset in (0..payload.len()).step_by(29) {
        let mut damaged = payload.clone();
        damaged[offset] ^= 1;
        assert_eq!(decode(&run, &damaged), Err(InvalidRun));
        assert_eq!(decode(&run, &payload[..offset]), Err(InvalidRun));
    }
    let changes: [fn(&mut RunRead); 3] = [
        |run| run.symbol_index = usize::MAX,
        |run| run.chunk_length = usize::MAX,
        |run| run.chunks[0].0 = 64,
    ];
    for change in changes {
        let mut run = run.clone();
        change(&mut run);
        assert_eq!(decode(&run, &payload), Err(InvalidRun));
    }
}

#[test]
fn owner_is_in_the_site_of_its_run_and_is_the_first_choice_of_its_own_site() {
    let members = Vec::from_iter((0..6).map(|index| Member {
        gateway: GatewayId(index),
        site: SiteId((index % 3).try_into().unwrap()),
        owner: None,
    }));
    for (site, expected_owner_count) in [(Some(SiteId(1)), 2), (Some(SiteId(3)), 6), (None, 6)] {
        let owners = std::collections::BTreeSet::from_iter((0..200).map(|key| {
            let owner = choose_member(&members, key, site).unwrap();
            let first_choice = choose_member(&members, key, Some(owner.site)).unwrap();
            assert_eq!(first_choice.gateway, owner.gateway);
            assert!(expected_owner_count == 6 || Some(owner.site) == site);
            owner.gateway
        }));
        assert_eq!(owners.len(), expected_owner_count);
    }
}
