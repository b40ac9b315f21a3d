//! Credential files, derived keys and tickets.

use std::{collections::HashSet, fs, os::unix::fs::PermissionsExt};

use clast_authority::Authority;
use clast_rpc::encoding::{decode, encode};
use clast_rpc::{Bundle, KeyPurpose, Role, Ticket, TicketError};

use crate::fixture::generate_authority;

pub fn serialize_bundle(bundle: &Bundle) -> String {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("bundle.toml");
    bundle.save(&path).unwrap();
    fs::read_to_string(path).unwrap()
}

fn parse_bundle(text: &str) -> Result<Bundle, String> {
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, text).unwrap();
    Bundle::load(file.path()).map_err(|error| error.to_string())
}

fn derive_keys(authority: &Authority) -> HashSet<[u8; 32]> {
    let bundle = authority
        .issue(Role::Gateway, "gateway-0", "site-0")
        .unwrap();
    let bundle = parse_bundle(&serialize_bundle(&bundle)).unwrap();
    let purposes = [KeyPurpose::ManifestMac, KeyPurpose::SecretEncryption];
    let keys = bundle.gateway_keys().unwrap();
    let tag_keys = [0, 1].map(|key_id| keys.derive_tag_key(key_id).unwrap());
    let other_keys = purposes.map(|purpose| keys.derive_key(purpose));
    tag_keys.into_iter().chain(other_keys).collect()
}

#[test]
fn a_saved_authority_is_private_is_never_overwritten_and_keeps_its_keys() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("authority.toml");
    let (authority, other_authority) = (generate_authority(), generate_authority());
    authority.save(&path).unwrap();
    assert_eq!(
        fs::metadata(&path).unwrap().permissions().mode() & 0o777,
        0o600
    );
    other_authority.save(&path).unwrap_err();

    let loaded = Authority::load(&path).unwrap();
    assert_eq!(loaded.parameters(), authority.parameters());
    let keys = derive_keys(&loaded);
    assert_eq!(keys.len(), 4);
    assert_eq!(keys, derive_keys(&authority));
    assert!(keys.is_disjoint(&derive_keys(&other_authority)));
    let error = Bundle::load(&path).unwrap_err().to_string();
    assert!(error.contains(r#"expected "clast-bundle/1""#), "{error}");
    fs::set_permissions(&path, fs::Permissions::from_mode(0o644)).unwrap();
    let error = Authority::load(&path).unwrap_err().to_string();
    assert!(error.contains("chmod 600"), "{error}");
}

#[test]
fn a_node_bundle_has_no_master_secret_and_loads_with_windows_line_endings() {
    let bundle = generate_authority()
        .issue(Role::Node, "Node_1.a", "site-0")
        .unwrap();
    let text = serialize_bundle(&bundle);
    assert!(!text.contains("master_secret"));
    let loaded = parse_bundle(&format!("\u{feff}{}", text.replace('\n', "\r\n"))).unwrap();
    assert_eq!(loaded.identity(), bundle.identity());
    assert!(loaded.gateway_keys().is_none());
}

#[test]
fn a_corrupt_master_secret_is_refused_without_being_printed() {
    let bundle = generate_authority()
        .issue(Role::Gateway, "gateway-0", "site-0")
        .unwrap();
    let text = serialize_bundle(&bundle);
    let table: toml::Table = text.parse().unwrap();
    let secret = table["master_secret"].as_str().unwrap();
    let error = parse_bundle(&text.replace(secret, &"0".repeat(64))).unwrap_err();
    assert!(error.contains("invalid master_secret"), "{error}");
    let error = parse_bundle(&text.replace(secret, &format!("{secret}\""))).unwrap_err();
    assert!(!error.contains(secret), "{error}");
}

#[test]
fn invalid_names_are_refused() {
    let authority = generate_authority();
    for name in ["", "a/b", "..", "two words", "nœud", &"n".repeat(64)] {
        assert!(
            authority.issue(Role::Node, name, "site-0").is_err(),
            "{name:?}"
        );
        assert!(
            authority.issue(Role::Node, "node-0", name).is_err(),
            "{name:?}"
        );
    }
}

#[test]
fn a_node_accepts_only_unmodified_tickets_of_its_own_cluster() {
    let authority = generate_authority();
    let node = authority.issue(Role::Node, "node-0", "site-0").unwrap();
    let [valid, foreign] = [&authority, &generate_authority()].map(|authority| {
        let gateway = authority
            .issue(Role::Gateway, "gateway-0", "site-0")
            .unwrap();
        encode(&gateway.gateway_keys().unwrap().sign_ticket(&"volume 1"))
    });
    let verify_bytes = |bytes: &[u8]| node.verify_ticket(&decode::<Ticket<String>>(bytes).unwrap());
    assert_eq!(verify_bytes(&valid).unwrap(), "volume 1");
    assert!(matches!(
        verify_bytes(&foreign),
        Err(TicketError::InvalidSignature)
    ));

    let mut modified = valid;
    let offset = modified
        .windows(8)
        .position(|window| window == b"volume 1")
        .unwrap();
    modified[offset + 7] = b'2';
    assert!(matches!(
        verify_bytes(&modified),
        Err(TicketError::InvalidSignature)
    ));
}
