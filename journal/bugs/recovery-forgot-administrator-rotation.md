# A recovery made a rotated administrator key permanent

An independent tester (a model) rotated the key of `admin_key_file`, exported the keys, and recovered `cluster` during the overlap. The old key then never expired, and `key export`
to the same file kept failing, although it advised an import.

A gateway creates that key again without an expiry, and an import changed no key that was in use.

An import now gives its later settings to an administrator key that has no expiry and no rate limit, because they can only restrict it. The last such key is kept, so the
procedure repeats the import after `key resume`. `test_import_restores_the_expiry_of_the_initial_key` fails on `960171f` and passes with the fix.
