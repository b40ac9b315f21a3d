# A large copy onto itself reported success

An independent tester (a model) ran `aws s3 cp KEY KEY --metadata-directive REPLACE` on 9 MiB. It succeeded and changed nothing, because the
CLI uses UploadPartCopy from 8 MiB on, which lacked the check of CopyObject.

Both now share that check. `test_part_copy_onto_its_source_is_refused` failed without the fix.
