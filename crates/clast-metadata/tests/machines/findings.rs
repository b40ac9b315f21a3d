//! The rules of quarantine.

use clast_metadata::*;
use clast_planner::*;

use crate::fixture::*;

/// Records a finding about slot file `generation` of `node`, and returns the quarantined nodes.
async fn record_finding(
    fixture: &Fixture,
    kind: FindingKind,
    node: u32,
    peer: Option<u32>,
    generation: u64,
) -> Vec<u32> {
    let finding = Finding {
        kind,
        node: NodeId(node),
        peer: peer.map(NodeId),
        file: SlotFileId {
            generation: Generation(generation),
            ..SlotFileId::default()
        },
        range: 0..512,
        time: Timestamp(0),
    };
    let revision = fixture.load_view().await.revision();
    fixture
        .client
        .record_finding(finding, revision)
        .await
        .unwrap();
    let view = fixture.load_view().await;
    let nodes = view.topology().nodes().filter(|node| node.quarantined);
    nodes.map(|node| node.id.0).collect()
}

async fn record_edge(fixture: &Fixture, sender: u32, receiver: u32) -> Vec<u32> {
    record_finding(fixture, FindingKind::BadEdge, sender, Some(receiver), 1).await
}

#[tokio::test]
async fn successive_colluders_cannot_frame_a_node() {
    let fixture = Fixture::start().await;
    for colluder in [1, 2, 3, 4, 2] {
        assert!(record_edge(&fixture, 1, colluder).await.is_empty());
        assert!(record_edge(&fixture, colluder, 1).await.is_empty());
    }
    for peer in [5, 6] {
        assert!(record_edge(&fixture, 2, peer).await.is_empty());
    }
    assert_eq!(record_edge(&fixture, 7, 2).await, [2]);
    // Node 8 replaces the quarantined colluder.
    assert_eq!(record_edge(&fixture, 1, 8).await, [2]);
    fixture.assert_duplicates_change_nothing().await;
}

#[tokio::test]
async fn only_lies_cause_quarantine_and_a_lift_clears_their_evidence() {
    let fixture = Fixture::start().await;
    for generation in [1, 2, 3, 3] {
        for kind in [
            FindingKind::Damage,
            FindingKind::MissingProof,
            FindingKind::FalseRead,
        ] {
            assert!(
                record_finding(&fixture, kind, 1, None, generation)
                    .await
                    .is_empty()
            );
        }
    }
    record_edge(&fixture, 1, 2).await;
    assert_eq!(
        record_finding(&fixture, FindingKind::FalseRead, 1, None, 4).await,
        [1]
    );

    let revision = fixture.load_view().await.revision();
    fixture
        .client
        .lift_quarantine(NodeId(1), revision)
        .await
        .unwrap();
    fixture.assert_duplicates_change_nothing().await;
    assert!(
        fixture
            .load_view()
            .await
            .get_findings(NodeId(2))
            .unwrap()
            .bad_peers
            .is_empty()
    );
    assert!(
        record_finding(&fixture, FindingKind::FalseRead, 1, None, 5)
            .await
            .is_empty()
    );

    assert_eq!(
        record_finding(&fixture, FindingKind::ForgedProof, 1, None, 5).await,
        [1]
    );
    fixture.assert_duplicates_change_nothing().await;
}
