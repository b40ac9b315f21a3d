//! The site limit of a cluster that reached it before format 17.

use std::sync::Arc;

use clast_metadata::GatewayCondition;
use clast_rpc::{FormatVersion, Role};

use crate::fixture::*;
use crate::transport::LocalGroups;

/// A step of a cluster's history.
enum Step {
    /// Adds the second number of nodes to the site with the first.
    AddNodes(u32, u32),
    SetTemplate,
    CreateVolume([u32; 9]),
}

/// Applies `steps` in format 16, and returns whether the limit is provisional in format 18.
async fn is_provisional_after_upgrade(steps: &[Step]) -> bool {
    let groups = Arc::new(LocalGroups::open_in_format_1(PROFILE));
    groups.activate_format(FormatVersion::V16);
    let client = connect_client(&groups, Role::Gateway, "gateway-1", "site-0");
    let fixture = Fixture {
        session: client.register_gateway().await.unwrap(),
        matrix: Arc::new(clast_codec::draw_matrix(
            PROFILE.group_layout(),
            &mut rand::rng(),
        )),
        groups,
        client,
    };
    for (step_index, step) in steps.iter().enumerate() {
        match step {
            Step::AddNodes(site, count) => {
                for index in 0..*count {
                    let (name, site) = (format!("{step_index}-{index}"), format!("site-{site}"));
                    let node = connect_client(&fixture.groups, Role::Node, &name, &site);
                    node.register_node(build_registration(1)).await.unwrap();
                }
            }
            Step::SetTemplate => {
                let command = fixture.client.set_template_matrix(fixture.matrix.clone());
                command.await.unwrap();
            }
            Step::CreateVolume(holders) => drop(fixture.place_volume(holders).await.unwrap()),
        }
    }
    let renew_lease = async |version| {
        fixture.groups.activate_format(version);
        let renewal = (fixture.client).renew_lease(fixture.session, GatewayCondition::default());
        renewal.await.unwrap();
        (fixture.load_view().await.topology()).is_site_limit_provisional
    };
    assert!(!renew_lease(FormatVersion::V17).await);
    renew_lease(FormatVersion::V18).await
}

#[tokio::test]
async fn only_a_former_pilot_that_never_had_slack_gets_a_provisional_limit() {
    use Step::*;
    const TWO_SITES: Step = CreateVolume([1, 2, 3, 4, 5, 7, 8, 9, 10]);
    const THREE_SITES: Step = CreateVolume([1, 2, 3, 7, 8, 9, 13, 14, 15]);
    const FIRST: Step = AddNodes(0, 6);
    const SECOND: Step = AddNodes(1, 6);
    const THIRD: Step = AddNodes(2, 3);
    let pilot = [FIRST, SECOND, SetTemplate, TWO_SITES, THIRD];
    assert!(is_provisional_after_upgrade(&pilot).await);

    let established = [FIRST, SECOND, THIRD, SetTemplate, THREE_SITES];
    assert!(!is_provisional_after_upgrade(&established).await);
    let early_gateway = [FIRST, SECOND, SetTemplate, THIRD, THREE_SITES];
    assert!(!is_provisional_after_upgrade(&early_gateway).await);
    // Sites of 3, 3 and 3 nodes have slack by `preserves_spare_nodes`.
    let former_slack = [
        AddNodes(0, 3),
        AddNodes(1, 3),
        SetTemplate,
        AddNodes(2, 3),
        AddNodes(0, 3),
        AddNodes(1, 3),
        CreateVolume([1, 2, 3, 4, 5, 6, 10, 11, 13]),
    ];
    assert!(!is_provisional_after_upgrade(&former_slack).await);
}
