# `--ca-bundle` refuses an ordinary self-signed certificate

Found by an independent tester (a model). The AWS CLI accepts a server certificate from `openssl req -x509`. `clast` fails with `CaUsedAsEndEntity`, and gives
no remedy. A certificate with `CA:FALSE` works.

The cause, as read from the code: that command sets `CA:TRUE`, which rustls refuses for a server.

The bug is open. `test_ca_bundle_accepts_a_self_signed_server_certificate` in `tests/test_known_issues_clients.py` shows it, and is expected to fail.
