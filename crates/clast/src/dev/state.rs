//! The processes and addresses of a development cluster, as stored in its `dev.json`.

use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::ops::Range;

use anyhow::{Context, ensure};
use clast_gateway::AccessKeyPair;
use clast_rpc::Role;
use serde::{Deserialize, Serialize};

use super::options::Settings;

const FORMAT_VERSION: u32 = 1;
const SEED_COUNT: usize = 3;
const ADMIN_PORT_OFFSET: u16 = 100;
// Both ranges are below the ephemeral ports, so no outgoing connection takes the port of a stopped process.
const GATEWAY_PORTS: Range<u16> = 10_000..16_000;
const NODE_PORTS: Range<u16> = 20_000..32_768;

#[derive(Clone, Deserialize, Serialize)]
pub struct Member {
    pub name: String,
    pub site: String,
    /// The RPC address of a node, or the S3 address of a gateway.
    pub address: SocketAddr,
    /// Present exactly for gateways.
    pub admin_address: Option<SocketAddr>,
    pub pid: Option<i32>,
}

impl Member {
    pub fn role(&self) -> Role {
        if self.admin_address.is_some() {
            Role::Gateway
        } else {
            Role::Node
        }
    }
}

#[derive(Deserialize, Serialize)]
pub struct DevState {
    format_version: u32,
    pub admin_key: AccessKeyPair,
    pub settings: Settings,
    pub members: Vec<Member>,
    /// Whether the cluster has ever been ready. From then on, no node may create a new one.
    pub is_bootstrapped: bool,
    /// A loopback address of this cluster's own, so that clusters on one machine do not compete for node ports.
    node_host: Ipv4Addr,
    next_node_index: u32,
    next_node_port: u16,
}

impl DevState {
    pub fn new() -> Self {
        Self {
            format_version: FORMAT_VERSION,
            admin_key: AccessKeyPair::generate(),
            settings: Settings::default(),
            members: Vec::new(),
            is_bootstrapped: false,
            node_host: Ipv4Addr::new(
                127,
                rand::random_range(1..255),
                rand::random(),
                rand::random_range(1..255),
            ),
            next_node_index: 0,
            next_node_port: NODE_PORTS.start,
        }
    }

    pub fn from_json(text: &str) -> anyhow::Result<Self> {
        let state: Self = serde_json::from_str(text)?;
        ensure!(
            state.format_version == FORMAT_VERSION,
            "unsupported format version {}",
            state.format_version
        );
        Ok(state)
    }

    /// Adds a node on a free port, under a name that no earlier node had.
    pub fn add_node(&mut self, site: &str) -> anyhow::Result<Member> {
        let address = find_free_address(self.node_host, self.next_node_port..NODE_PORTS.end)?;
        let name = format!("node-{}", self.next_node_index);
        let member = Member {
            name,
            site: site.to_owned(),
            address,
            admin_address: None,
            pid: None,
        };
        self.next_node_index += 1;
        self.next_node_port = address.port() + 1;
        self.members.push(member.clone());
        Ok(member)
    }

    /// Adds the gateway at `index`. A `base_port` of 0 picks free ports.
    pub fn add_gateway(
        &mut self,
        index: u16,
        site: &str,
        host: Ipv4Addr,
        base_port: u16,
    ) -> anyhow::Result<()> {
        let (address, admin_address) = self.choose_gateway_addresses(index, host, base_port)?;
        let name = format!("gateway-{index}");
        self.members.push(Member {
            name,
            site: site.to_owned(),
            address,
            admin_address: Some(admin_address),
            pid: None,
        });
        Ok(())
    }

    /// Moves the gateways to consecutive ports from `base_port`.
    pub fn move_gateways(&mut self, base_port: u16) {
        let gateways = self
            .members
            .iter_mut()
            .filter(|member| member.role() == Role::Gateway);
        for (gateway, port) in gateways.zip(base_port..) {
            gateway.address.set_port(port);
            gateway.admin_address = Some(SocketAddr::new(
                gateway.address.ip(),
                port + ADMIN_PORT_OFFSET,
            ));
        }
    }

    fn choose_gateway_addresses(
        &self,
        index: u16,
        host: Ipv4Addr,
        base_port: u16,
    ) -> anyhow::Result<(SocketAddr, SocketAddr)> {
        let get_addresses =
            |port| [port, port + ADMIN_PORT_OFFSET].map(|port| SocketAddr::from((host, port)));
        if base_port != 0 {
            return Ok(get_addresses(base_port + index).into());
        }
        let is_free = |address: &SocketAddr| {
            let is_assigned = |member: &Member| {
                member.address == *address || member.admin_address == Some(*address)
            };
            !self.members.iter().any(is_assigned) && TcpListener::bind(address).is_ok()
        };
        let mut candidates =
            GATEWAY_PORTS.map(|_| get_addresses(rand::random_range(GATEWAY_PORTS)));
        let addresses = candidates.find(|addresses| addresses.iter().all(is_free));
        Ok(addresses
            .with_context(|| format!("no free port in {GATEWAY_PORTS:?}"))?
            .into())
    }

    pub fn iter_role(&self, role: Role) -> impl Iterator<Item = &Member> {
        self.members
            .iter()
            .filter(move |member| member.role() == role)
    }

    /// Returns the distinct indices in `members` of the processes `names`.
    pub fn find_members(&self, names: &[String]) -> anyhow::Result<Vec<usize>> {
        let find_member = |name: &String| {
            let index = self.members.iter().position(|member| member.name == *name);
            index.with_context(|| format!("the cluster has no node or gateway named {name:?}"))
        };
        let mut indices = names
            .iter()
            .map(find_member)
            .collect::<Result<Vec<_>, _>>()?;
        indices.sort_unstable();
        indices.dedup();
        Ok(indices)
    }

    /// Chooses seeds for the members at `starting_indices`: running nodes first, then starting ones.
    pub fn choose_seeds(&self, starting_indices: &[usize]) -> Vec<String> {
        let mut nodes: Vec<_> = self
            .members
            .iter()
            .enumerate()
            .filter(|(_, member)| member.role() == Role::Node)
            .collect();
        if self.is_bootstrapped {
            nodes.sort_by_key(|(index, node)| {
                (
                    node.pid.is_none(),
                    starting_indices.binary_search(index).is_err(),
                )
            });
        }
        nodes
            .iter()
            .take(SEED_COUNT)
            .map(|(_, node)| node.address.to_string())
            .collect()
    }
}

fn find_free_address(host: Ipv4Addr, ports: Range<u16>) -> anyhow::Result<SocketAddr> {
    let mut addresses = ports.clone().map(|port| SocketAddr::from((host, port)));
    addresses
        .find(|address| TcpListener::bind(address).is_ok())
        .with_context(|| format!("no free port in {ports:?} on {host}"))
}
