# An unwritable `--output` discarded a new secret

An independent tester (a model) ran `key rotate --output` with an absent directory. The rotation was committed, the write failed, and the
secret was gone. The old key, even the last administrator's, expired after the overlap.

The command only checked that the file did not exist. `key create` and `key rotate` now create it before the request, remove it if the
request fails, and print the secret if the final write fails.

`test_unusable_output_path_leaves_the_key_unchanged` failed without the fix. It does not cover a failure of the final write.
