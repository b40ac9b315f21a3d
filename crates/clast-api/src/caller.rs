//! Names the callers that have no access key, by their address.

use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;

use http::{Extensions, HeaderMap};

/// One IPv6 host can choose any address of its /64 network.
const IPV6_HOST_BITS: u32 = 64;

/// A request extension with the caller of the request, unless that has an access key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct AnonymousCaller(pub(crate) Arc<str>);

impl AnonymousCaller {
    /// No access key has such a name.
    pub(crate) fn from_address(address: IpAddr) -> Self {
        let address = match address.to_canonical() {
            IpAddr::V6(address) => {
                Ipv6Addr::from_bits(address.to_bits() >> IPV6_HOST_BITS << IPV6_HOST_BITS).into()
            }
            address => address,
        };
        Self(format!("({address})").into())
    }

    pub(crate) fn get_name(extensions: &Extensions) -> &str {
        extensions.get::<Self>().map_or("", |caller| &caller.0)
    }
}

/// Returns the address of the client of a request from `peer`.
///
/// Each proxy appends the address of its own peer to `X-Forwarded-For`. Whatever precedes the last
/// entry of a trusted one may be forged.
pub(crate) fn find_client_address(
    peer: IpAddr,
    headers: &HeaderMap,
    trusted_proxies: &[IpAddr],
) -> IpAddr {
    let values = headers.get_all("x-forwarded-for").into_iter();
    let mut entries = values.flat_map(|value| value.as_bytes().split(|&byte| byte == b','));
    let parse_entry = |entry: &[u8]| str::from_utf8(entry.trim_ascii()).ok()?.parse().ok();
    let mut address = peer;
    while (trusted_proxies.iter()).any(|proxy| proxy.to_canonical() == address.to_canonical())
        && let Some(forwarded) = entries.next_back().and_then(parse_entry)
    {
        address = forwarded;
    }
    address
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_trusted_proxies_can_forward_an_address() {
        let proxies = ["10.0.0.1", "10.0.0.2"].map(|address| address.parse().unwrap());
        for (peer, values, expected) in [
            ("10.0.0.9", &["10.1.0.1"][..], "(10.0.0.9)"),
            ("10.0.0.1", &[], "(10.0.0.1)"),
            ("10.0.0.1", &["10.1.0.1, 10.1.0.2"], "(10.1.0.2)"),
            ("::ffff:10.0.0.1", &["10.1.0.1", "10.0.0.2"], "(10.1.0.1)"),
            ("10.0.0.1", &["10.1.0.1, unknown"], "(10.0.0.1)"),
            ("10.0.0.1", &["2001:db8:1:2:3::4"], "(2001:db8:1:2::)"),
        ] {
            let mut headers = HeaderMap::new();
            for value in values {
                headers.append("x-forwarded-for", value.parse().unwrap());
            }
            let address = find_client_address(peer.parse().unwrap(), &headers, &proxies);
            assert_eq!(&*AnonymousCaller::from_address(address).0, expected);
        }
    }
}
