# `--ca-bundle` refused an ordinary self-signed certificate

Found by an independent tester (a model). The AWS CLI accepts a server certificate from `openssl req -x509`. `clast` failed with `CaUsedAsEndEntity`, because
that command sets `CA:TRUE`, which rustls refuses for a server.

The client now accepts such a certificate if the trusted set has exactly that certificate, it is within its period of validity, and it names the host. The handshake still proves possession of its key.

`tests/test_ca_bundle.py` failed without the fix. The unit test in `crates/clast-client/src/tls.rs` checks the three conditions.
