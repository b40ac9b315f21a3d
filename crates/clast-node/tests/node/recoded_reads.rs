use std::ops::Range;
use std::time::{Duration, SystemTime};

use clast_codec::combine_rows;
use clast_protocol::{
    Combine, CombineSource, IoReport, ReadClaims, ReadSource, SlotError, SourceError,
};
use clast_rpc::{CallError, Payload, Router, Ticket};

use crate::support::{
    TIMEOUT, TestNetwork, TestNode, TestVolume, call_peer, create_client, create_slot_id,
};

const SLOTS: [usize; 3] = [0, 1, 3];
/// The weights of each source in two sums.
const WEIGHTS: [[u8; 2]; 3] = [[1, 7], [2, 0], [3, 9]];

/// Three holders, of which the first combines.
struct Fixture {
    network: TestNetwork,
    volume: TestVolume,
    nodes: Vec<TestNode>,
}

fn sign_ticket(network: &TestNetwork, claims: &ReadClaims) -> Ticket<ReadClaims> {
    network.gateway.gateway_keys().unwrap().sign_ticket(claims)
}

impl Fixture {
    async fn start() -> Self {
        let (network, volume) = (TestNetwork::new(), TestVolume::new(&[100, 9000, 20_000]));
        let mut nodes = Vec::new();
        for slot in SLOTS {
            let node = network.start_node(&format!("holder-{slot}"), &[]).await;
            node.fill_slot(create_slot_id(slot, 1), &volume).await;
            nodes.push(node);
        }
        Self {
            network,
            volume,
            nodes,
        }
    }

    /// Returns the range of the last two records.
    fn get_range(&self) -> Range<u64> {
        self.volume.offsets[1]..self.volume.get_length()
    }

    fn create_claims(&self) -> ReadClaims {
        ReadClaims {
            receiver: "holder-0".to_owned(),
            slot_files: SLOTS.map(|slot| create_slot_id(slot, 1)).into(),
            range: self.get_range(),
            nonce: rand::random(),
            expires_at: (SystemTime::now() + TIMEOUT).into(),
        }
    }

    fn create_request(&self) -> Combine {
        let sources = (0..SLOTS.len()).map(|index| CombineSource {
            peer: self.nodes[index].peer.clone(),
            slot_file: create_slot_id(SLOTS[index], 1),
            weights: WEIGHTS[index].into(),
        });
        Combine {
            sources: sources.collect(),
            range: self.get_range(),
            ticket: sign_ticket(&self.network, &self.create_claims()),
            source_timeout: TIMEOUT,
        }
    }

    /// Asserts that the sums are those of the sources that succeeded, and returns each source's error.
    async fn check_sums(&self, request: Combine) -> Vec<Option<SourceError>> {
        let (client, combiner) = (&self.network.client, &self.nodes[0].peer);
        let call = call_peer(client, combiner, request, Payload::empty());
        let (results, actual) = call.await.unwrap();
        let mut expected = Vec::new();
        for sum_index in (0..2).filter(|_| results.iter().any(Result::is_ok)) {
            let weights = (WEIGHTS.iter().zip(&results))
                .map(|(weights, result)| weights[sum_index] * u8::from(result.is_ok()));
            let rows = SLOTS.map(|slot| self.volume.matrix.row(slot));
            let row = combine_rows(&Vec::from_iter(weights), &rows);
            expected.extend(&self.volume.encode_row(&row)[self.get_range().start as usize..]);
        }
        assert!(actual == expected, "wrong sums with results {results:?}");
        results.into_iter().map(Result::err).collect()
    }
}

#[tokio::test]
async fn sums_are_valid_records_and_omit_a_corrupt_source() {
    let fixture = Fixture::start().await;
    let errors = fixture.check_sums(fixture.create_request()).await;
    assert_eq!(errors, [None, None, None]);

    let offset = fixture.volume.offsets[2] + 1000;
    fixture.nodes[1].overwrite_bytes(create_slot_id(1, 1), offset, b"bit rot!");
    let errors = fixture.check_sums(fixture.create_request()).await;
    assert!(
        matches!(
            errors[..],
            [
                None,
                Some(SourceError::Failed(SlotError::InvalidRecord { .. })),
                None
            ]
        ),
        "{errors:?}"
    );
}

#[tokio::test]
async fn a_combiner_names_each_source_that_fails() {
    let fixture = Fixture::start().await;
    let queue_delay = Duration::from_millis(300);
    // Valid records of the right total length, with other boundaries.
    let other_volume = TestVolume::new(&[100, 20_000, 9000]);
    let other_records = (other_volume.encode_row(other_volume.matrix.row(3)))
        .split_off(fixture.get_range().start as usize);
    for (response, expected) in [
        (Some(Err(SlotError::Overloaded { queue_delay })), "300.0ms"),
        (Some(Ok(Vec::new())), "received 0 bytes"),
        (Some(Ok(other_records)), "headers differ"),
        (None, "source_timeout"),
    ] {
        let mut request = fixture.create_request();
        if response.is_none() {
            request.source_timeout = Duration::from_millis(200);
        }
        let mut router = Router::new();
        router.register(move |_, _: ReadSource, _| {
            let response = response.clone();
            async move {
                match response {
                    Some(result) => Ok((IoReport::default(), Payload::from(result?))),
                    None => std::future::pending().await,
                }
            }
        });
        let (peer, _server) = fixture.network.serve_router("holder-3", router).await;
        request.sources[2].peer = peer;
        let error = fixture.check_sums(request).await.remove(2).unwrap();
        assert!(error.to_string().contains(expected), "{error}");
    }
}

#[tokio::test]
async fn a_source_serves_only_the_combiner_once_under_a_valid_ticket() {
    let fixture = Fixture::start().await;
    let (network, source) = (&fixture.network, &fixture.nodes[1]);
    source
        .fill_slot(create_slot_id(1, 2), &fixture.volume)
        .await;
    let mut claims = fixture.create_claims();
    let valid = sign_ticket(network, &claims);
    let foreign = sign_ticket(&TestNetwork::new(), &claims);
    claims.expires_at = (SystemTime::now() - TIMEOUT).into();
    let expired = sign_ticket(network, &claims);
    let served = format!("served {} bytes", claims.range.end - claims.range.start);

    for (caller, ticket, generation, expected) in [
        ("holder-0", &foreign, 1, "signature"),
        ("holder-0", &expired, 1, "expired"),
        ("holder-3", &valid, 1, "names holder-0 as its receiver"),
        ("holder-0", &valid, 2, "does not cover"),
        ("holder-0", &valid, 1, &served),
        ("holder-0", &valid, 1, "already used"),
    ] {
        let client = create_client(&network.issue_bundle(caller));
        let request = ReadSource {
            ticket: ticket.clone(),
            slot_file: create_slot_id(1, generation),
        };
        let outcome = match call_peer(&client, &source.peer, request, Payload::empty()).await {
            Ok((_, bytes)) => format!("served {} bytes", bytes.len()),
            Err(error) => error.to_string(),
        };
        assert!(
            outcome.contains(expected),
            "expected {expected:?} in {outcome:?}"
        );
    }

    // A combiner reads its own slot file without a ticket, so only a gateway may ask for sums.
    let client = create_client(&network.issue_bundle("holder-0"));
    let request = fixture.create_request();
    let result = (client.call(&source.peer, &request, Payload::empty(), TIMEOUT)).await;
    assert!(matches!(result, Err(CallError::NotSent(_))), "{result:?}");
}
