# Concurrent revocations removed the last administrator key

An independent tester (a model) revoked the last two administrator keys at once, and both commands succeeded. Each gateway checked its own
view, and so did a rotation.

From format 16 on, the state machine rejects a revocation or an update that replaces an administrator key without an expiry and leaves none.
Only such a command scans the keys.

`one_administrator_key_without_an_expiry_remains` tests both commands.
